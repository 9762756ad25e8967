"""Runs the workload's clients. The arguments are DIRECTORY SECONDS ROUNDS_PER_SECOND ADDRESS..."""

import multiprocessing
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from ..processes import map_parallel
from ..stream_reader import StreamReader
from .history import LATER_READER, LIVE_READER, History, get_arrival_millis
from .kafka_reader import read_topic
from .producer import Producer, Traffic
from .workload import LARGE_TOP, TRIAL_TOP, VIEWS, WIDE_TOTALS, View

CATCH_UP_TIMEOUT_SECONDS = 120
FORK_CONTEXT = multiprocessing.get_context("fork")


def list_traffic(rounds_per_second: float) -> list[Traffic]:
    """Returns one element per producer."""
    return [
        # Each lane of the receiving node then holds every key.
        *[Traffic(WIDE_TOTALS, 1 / rounds_per_second, request_count=10)] * 6,
        # A fixed rate, which fills the top-k.
        *[Traffic(LARGE_TOP, interval_seconds=0.6)] * 4,
        *[Traffic(TRIAL_TOP, 1 / rounds_per_second)] * 2,
        Traffic(TRIAL_TOP, interval_seconds=40, is_oversized=True),
    ]


@contextmanager
def start_readers(read_view: Callable[[View], None]) -> Iterator[None]:
    """Reads each view in its own process, because parsing is CPU-bound. Waits for them on exit."""
    readers = [FORK_CONTEXT.Process(target=read_view, args=(view,), daemon=True) for view in VIEWS]
    for reader in readers:
        reader.start()
    yield
    for reader in readers:
        reader.join()


def record_history(
    history: History, load_seconds: int, rounds_per_second: float, addresses: list[str]
) -> None:
    """Follows each view during the load, then reads it again over HTTP and Kafka."""
    load_end = time.monotonic() + load_seconds
    horizon_millis = FORK_CONTEXT.Value("q", sys.maxsize)

    def follow_view(reader_name: str, deadline: float, view: View) -> None:
        record_window = partial(history.record_window, view.name, reader_name)
        record_error = partial(history.record_error, view.name, reader_name)
        StreamReader(view.name, addresses, record_window, record_error).read_until(
            lambda end_millis: end_millis >= horizon_millis.value or time.monotonic() > deadline
        )

    with start_readers(partial(follow_view, LIVE_READER, load_end + CATCH_UP_TIMEOUT_SECONDS)):
        map_parallel(
            lambda traffic: Producer(traffic, addresses, history, load_end).send_rounds(),
            list_traffic(rounds_per_second),
        )
        last_arrival = max(map(get_arrival_millis, history.requests.read(status=200)), default=0)
        last_window_start = WIDE_TOTALS.get_window_start(last_arrival)
        horizon_millis.value = last_window_start + WIDE_TOTALS.window_millis
    deadline = time.monotonic() + CATCH_UP_TIMEOUT_SECONDS
    with (
        start_readers(partial(follow_view, LATER_READER, deadline)),
        start_readers(
            lambda view: read_topic(view, addresses[0], history, CATCH_UP_TIMEOUT_SECONDS)
        ),
    ):
        pass


if __name__ == "__main__":
    record_history(History(Path(sys.argv[1])), int(sys.argv[2]), float(sys.argv[3]), sys.argv[4:])
