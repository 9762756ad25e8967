"""Runs the workload's clients. The arguments are DIRECTORY SECONDS ADDRESS..."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from ..processes import map_parallel
from ..protocols import create_kcat_command
from ..stream_reader import StreamReader
from .expected_results import DEAD_LETTERS, HOP_MILLIS, STEP_MILLIS, VIEWS, list_sales
from .history import History
from .producers import ITEMS, Producer

PRODUCER_COUNT = 4
CATCH_UP_TIMEOUT_SECONDS = 120


class Recorder:
    """Follows each view over HTTP during the load, and then reads it over Kafka."""

    def __init__(self, history: History, load_seconds: int, addresses: list[str]) -> None:
        self._history = history
        self._addresses = addresses
        self._load_end = time.monotonic() + load_seconds
        self._horizon_millis = sys.maxsize

    def record_history(self) -> None:
        """Returns when all views have been read past the last event, or after a timeout."""
        with ThreadPoolExecutor(len(VIEWS)) as pool:
            readers = pool.map(self._follow_view, [view.name for view in VIEWS])
            self._send_load()
            last_millis = max(sale.last_millis for sale in list_sales(self._history))
            self._horizon_millis = last_millis + HOP_MILLIS + STEP_MILLIS
            list(readers)
        for topic in [*(view.name for view in VIEWS), DEAD_LETTERS]:
            self._read_topic(topic)

    def _send_load(self) -> None:
        create_producer = partial(Producer, self._addresses, self._history, self._load_end)
        senders = []
        for index in range(PRODUCER_COUNT):
            senders.append(create_producer().send_sales)
            senders.append(partial(create_producer().send_changes, ITEMS[index::PRODUCER_COUNT]))
        map_parallel(lambda send: send(), senders)

    def _follow_view(self, name: str) -> None:
        deadline = self._load_end + CATCH_UP_TIMEOUT_SECONDS
        StreamReader(
            name,
            self._addresses,
            record_window=lambda window: self._history.windows.append(**window),
            record_error=lambda message: self._history.errors.append(view=name, message=message),
        ).read_until(
            lambda end_millis: end_millis >= self._horizon_millis or time.monotonic() > deadline
        )

    def _read_topic(self, topic: str) -> None:
        output = subprocess.run(
            [*create_kcat_command(self._addresses[0], topic), "-C", "-e", "-q", "-f", "[%T,%s]\n"],
            stdout=subprocess.PIPE,
            timeout=CATCH_UP_TIMEOUT_SECONDS,
            check=True,
        ).stdout
        self._history.topics.append(topic=topic, records=list(map(json.loads, output.splitlines())))


if __name__ == "__main__":
    Recorder(History(Path(sys.argv[1])), int(sys.argv[2]), sys.argv[3:]).record_history()
