"""An HTTP producer that repeats each request until it has a final answer."""

import random
import time
import uuid
from dataclasses import dataclass

from ..protocols import CONNECTION_ERRORS, RETRIABLE_STATUSES, send_request
from .history import History
from .workload import TRIAL_TOP, View, create_events

NO_RESPONSE = 0
RETRY_DELAY_SECONDS = 0.2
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
        self._addresses = addresses
        self._history = history
        self._load_end = load_end
        self._producer_id = uuid.uuid4().hex
        self._sequence = 0
        self._address = addresses[0]

    def send_rounds(self) -> None:
        """Returns when the load has ended and the last request has finished."""
        time.sleep(random.uniform(0, self._traffic.interval_seconds))
        while (round_start := time.monotonic()) < self._load_end:
            self._address = random.choice(self._addresses)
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
        status, response = NO_RESPONSE, ""
        while time.monotonic() < self._load_end + RECOVERY_TIMEOUT_SECONDS:
            status, response = self._post_events(headers, body.encode())
            if status not in (NO_RESPONSE, *RETRIABLE_STATUSES):
                break
            self._address = random.choice(self._addresses)
            time.sleep(RETRY_DELAY_SECONDS)
        self._sequence += 1
        self._history.requests.append(
            view=view.name,
            is_oversized=is_oversized,
            producer=self._producer_id,
            seed=seed,
            status=status,
            response=response,
        )

    def _post_events(self, headers: dict[str, str], body: bytes) -> tuple[int, str]:
        path = f"/v1/tables/{self._traffic.view.table}/events"
        timeout_seconds = 10 if self._traffic.is_oversized else 3
        try:
            with send_request(self._address, path, timeout_seconds, headers, body) as response:
                return response.status, response.read().decode()
        except CONNECTION_ERRORS as error:
            return NO_RESPONSE, str(error)
