"""Checks the recorded history of the workload."""

from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from datetime import UTC, datetime
from functools import partial
from itertools import pairwise
from pathlib import Path

from ..json_log import JsonObject
from ..report import print_counts
from .expected_results import compute_rows
from .history import (
    KAFKA_READER,
    LATER_READER,
    LIVE_READER,
    History,
    compute_digest,
    get_arrival_millis,
)
from .workload import OVERSIZED_EVENT_COUNT, TRIAL_TOP, VIEWS, View

MAX_STALL_MILLIS = 30_000


def check_large_state(directory: Path) -> list[str]:
    """Prints what the history in `directory` exercised, and returns its violations."""
    history = History(directory)
    violations = [f"undocumented answer: {error}" for error in history.errors.read()]
    violations += [
        f"unexpected final status: {request}"
        for request in history.requests.read()
        if request["status"] != 200
    ]
    violations += check_stalls(history)
    counts = {"large state: oversized requests": len(history.requests.read(is_oversized=True))}
    with ProcessPoolExecutor(len(VIEWS)) as pool:
        expected_by_view = pool.map(partial(compute_windows, history), VIEWS)
    for view, expected in zip(VIEWS, expected_by_view, strict=True):
        violations += check_stream(history, view, LIVE_READER, expected)
        violations += check_stream(history, view, LATER_READER, expected)
        violations += check_topic(history, view, expected)
        for member in ("acknowledged_count", "row_count"):
            total = sum(window[member] for window in expected.values())
            counts[f"large state: {member} of {view.name}"] = total
    print_counts(counts)
    return violations


def summarize_window(view: View, requests: list[JsonObject]) -> JsonObject:
    """Returns the members that an entry of `History.windows` must have for these requests."""
    rows = compute_rows(view, requests)
    return {
        "acknowledged_count": sum(
            OVERSIZED_EVENT_COUNT if request["is_oversized"] else view.event_count
            for request in requests
        ),
        "dead_letter_count": 0,
        "row_count": len(rows),
        "digest": sum(map(compute_digest, rows)),
    }


def compute_windows(history: History, view: View) -> dict[int, JsonObject]:
    """Returns the summary of each window with acknowledged events, by its start."""
    by_start = defaultdict(list)
    for request in history.requests.read(view=view.name, status=200):
        by_start[view.get_window_start(get_arrival_millis(request))].append(request)
    return {start: summarize_window(view, requests) for start, requests in by_start.items()}


def check_stream(
    history: History, view: View, reader: str, expected: dict[int, JsonObject]
) -> list[str]:
    """Requires consecutive and exact windows, which include all of `expected`."""
    windows = history.windows.read(view=view.name, reader=reader)
    starts = [window["start"] for window in windows]
    violations = []
    has_gap = any(second - first != view.window_millis for first, second in pairwise(starts))
    if has_gap or not expected or not expected.keys() <= set(starts):
        violations.append(f"{reader} of {view.name}: windows are missing, repeated or out of order")
    for window in windows:
        summary = expected.get(window["start"]) or summarize_window(view, [])
        if not summary.items() <= window.items():
            violations.append(f"wrong window {window}, expected {summary}")
    return violations


def check_topic(history: History, view: View, expected: dict[int, JsonObject]) -> list[str]:
    """Requires that the Kafka topic has exactly the rows of `expected`."""
    windows = history.windows.read(view=view.name, reader=KAFKA_READER)
    actual = {window["start"]: window for window in windows}
    return [
        f"topic {view.name} has {actual.get(start)} at {start}, expected {expected.get(start)}"
        for start in sorted(actual.keys() | expected.keys())
        if actual.get(start, {}).get("digest") != expected.get(start, {}).get("digest")
    ]


def check_stalls(history: History) -> list[str]:
    """Limits the time between a producer's answers, and between windows of the 1 s view."""
    progress_times = defaultdict(list)
    for request in history.requests.read(is_oversized=False):
        client = f"producer {request['producer']} of {request['view']}"
        progress_times[client].append(request["time"])
    for window in history.windows.read(view=TRIAL_TOP.name, reader=LIVE_READER):
        progress_times[f"{LIVE_READER} of {TRIAL_TOP.name}"].append(window["time"])
    stalls = [
        (round((end - start) * 1000), client, datetime.fromtimestamp(start, UTC))
        for client, times in progress_times.items()
        for start, end in pairwise(times)
    ]
    longest_millis = max((millis for millis, _, _ in stalls), default=0)
    print_counts({"large state: longest stall in ms of one client": longest_millis})
    return [
        f"no progress of {client} for {millis} ms from {start.isoformat()}"
        for millis, client, start in stalls
        if millis > MAX_STALL_MILLIS
    ]
