"""An HTTP producer that repeats each request until it has a final answer."""

import random
import time
import uuid
from dataclasses import dataclass

from ..protocols import RetryingClient
from .history import History
from .workload import TRIAL_TOP, View, create_events

RECOVERY_TIMEOUT_SECONDS = 60


@dataclass(frozen=True)
class Traffic:
    """A round of `request_count` requests to one node, every `interval_seconds`."""

    view: View
    interval_seconds: float
    request_count: int = 1
    is_oversized: bool = False


class Producer:
    """Sends `traffic` until the monotonic time `load_end`."""

    def __init__(
        self, traffic: Traffic, addresses: list[str], history: History, load_end: float
    ) -> None:
        self._traffic = traffic
        self._client = RetryingClient(addresses, load_end + RECOVERY_TIMEOUT_SECONDS)
        self._history = history
        self._load_end = load_end
        self._producer_id = uuid.uuid4().hex
        self._sequence = 0

    def send_rounds(self) -> None:
        """Returns when the load has ended and the last request has finished."""
        time.sleep(random.uniform(0, self._traffic.interval_seconds))
        while (round_start := time.monotonic()) < self._load_end:
            self._client.select_random_node()
            for _ in range(self._traffic.request_count):
                self._deliver_request()
            next_start = min(self._load_end, round_start + self._traffic.interval_seconds)
            time.sleep(max(0, next_start - time.monotonic()))

    def _deliver_request(self) -> None:
        view, is_oversized = self._traffic.view, self._traffic.is_oversized
        seed = random.getrandbits(60)
        body = "".join(event.format_line() for event in create_events(view, seed, is_oversized))
        if view == TRIAL_TOP:
            headers = {"Idempotency-Key": str(seed)}
        else:
            headers = {"Producer-Id": self._producer_id, "Producer-Sequence": str(self._sequence)}
        path = f"/v1/tables/{view.table}/events"
        timeout_seconds = 10 if is_oversized else 3
        status, response = self._client.deliver_request(
            path, timeout_seconds, headers, body.encode()
        )
        self._sequence += 1
        self._history.requests.append(
            view=view.name,
            is_oversized=is_oversized,
            producer=self._producer_id,
            seed=seed,
            status=status,
            response=response,
        )
