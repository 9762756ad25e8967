"""Checks the recorded history of the workload."""

import json
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

from ..json_log import JsonObject
from ..protocols import parse_millis
from ..report import print_counts
from .expected_results import (
    DEAD_LETTERS,
    SALE_ROWS,
    STEP_MILLIS,
    VIEWS,
    Row,
    Sale,
    View,
    get_step_start,
    list_sales,
)
from .history import History
from .watermark import (
    WATERMARK_DELAY_MILLIS,
    check_late_events,
    check_window_lateness,
    list_hold_intervals,
)

MAX_STALL_SECONDS = 30


def check_joins(directory: Path) -> dict[str, list[str]]:
    """Prints what the history in `directory` exercised, and returns its violations by check."""
    history = History(directory)
    sales = list_sales(history)
    topics = {entry["topic"]: entry["records"] for entry in history.topics.read()}
    dead_letters = [row for _, row in topics[DEAD_LETTERS] if row["table"] != "checked_events"]
    violations = {"KEYED_ROWS": check_row_reads(history), "JOINS_RECOVERY": check_recovery(history)}
    counts = {"joins: events": len(sales), "joins: row reads": len(history.row_reads.read())}
    violations["EVENT_TIME"] = [
        f"unexpected dead letter {row}"
        for row in dead_letters
        if row["view"] not in (view.name for view in VIEWS if view.is_by_event_time)
    ]
    violations["EVENT_TIME"] += check_late_events(history, dead_letters)
    violations["JOINS_RECOVERY"] += check_window_lateness(history)
    for view in VIEWS:
        found = violations.setdefault(view.check, [])
        windows = history.windows.read(view=view.name)
        counted_sales = sales
        if view.is_by_event_time:
            rows = [row for row in dead_letters if row["view"] == view.name]
            counted_sales = remove_dead_letters(sales, rows, found)
            counts[f"joins: dead letters of {view.name}"] = len(rows)
        sales_by_end = group_by_window_end(view, counted_sales)
        found += check_stream(view, windows, sales_by_end)
        found += check_topic(view, topics[view.name], sales_by_end)
        receipt_total = sum(window["acknowledged_count"] for window in windows)
        if receipt_total != len(sales) * view.size_millis // STEP_MILLIS:
            found.append(f"receipts of {view.name} count {receipt_total} of {len(sales)} events")
        counts[f"joins: rows of {view.name}"] = len(topics[view.name])
    print_counts(counts)
    return violations


def remove_dead_letters(
    sales: list[Sale], dead_letters: list[JsonObject], violations: list[str]
) -> list[Sale]:
    """Returns the events that must be in windows, and reports each unjustified dead letter."""
    remaining = {(sale.request_id, sale.index): sale for sale in sales}
    for row in dead_letters:
        payload = json.loads(row["payload"])
        sale = remaining.pop((payload["request_id"], payload["index"]), None)
        if sale is None or not is_reason_possible(sale, row["reason"]):
            violations.append(f"repeated or unjustified dead letter of {sale}: {row}")
    violations += [
        f"no dead letter of {sale}" for sale in remaining.values() if sale.usable_millis is None
    ]
    return [sale for sale in remaining.values() if sale.usable_millis is not None]


def is_reason_possible(sale: Sale, reason: str) -> bool:
    """The watermark never exceeds the arrival time minus the delay."""
    if sale.usable_millis is None:
        return reason.startswith("event time")
    step_end = get_step_start(sale.usable_millis) + STEP_MILLIS
    return reason.startswith("late") and step_end <= sale.arrival_millis - WATERMARK_DELAY_MILLIS


def group_by_window_end(view: View, sales: list[Sale]) -> dict[int, list[Sale]]:
    """Returns the events of each window that has any."""
    sales_by_end = defaultdict(list)
    for sale in sales:
        millis = sale.usable_millis if view.is_by_event_time else sale.arrival_millis
        first_end = get_step_start(millis or 0) + STEP_MILLIS
        for end in range(first_end, first_end + view.size_millis, STEP_MILLIS):
            sales_by_end[end].append(sale)
    return dict(sales_by_end)


def compare_rows(view: View, end: int, rows: list[JsonObject], sales: list[Sale]) -> list[str]:
    """Requires exactly the rows of `sales`, and in a materialized view each request's order."""
    actual: list[Row] = [tuple(row[column] for column in view.columns) for row in rows]
    expected = view.compute_rows(sales)
    missing, extra = Counter(expected) - Counter(actual), Counter(actual) - Counter(expected)
    if missing or extra:
        return [f"{view.name} at {end} has {list(extra)[:3]} in place of {list(missing)[:3]}"]
    if view == SALE_ROWS and sort_by_request(actual) != sort_by_request(expected):
        return [f"{view.name} at {end} has reordered the rows of a request"]
    return []


def sort_by_request(rows: list[Row]) -> list[Row]:
    """Sorts stably, which keeps the order within each request."""
    return sorted(rows, key=lambda row: str(row[0]))


def check_stream(
    view: View, windows: list[JsonObject], sales_by_end: dict[int, list[Sale]]
) -> list[str]:
    """Requires consecutive and exact windows, which include all that have events."""
    ends = [parse_millis(window["window_end"]) for window in windows]
    violations = []
    has_gap = any(second - first != STEP_MILLIS for first, second in pairwise(ends))
    if has_gap or not sales_by_end or not sales_by_end.keys() <= set(ends):
        violations.append(f"windows of {view.name} are missing, repeated or out of order")
    for end, window in zip(ends, windows, strict=True):
        sales = sales_by_end.get(end, [])
        violations += compare_rows(view, end, window["rows"], sales)
        event_count = window["acknowledged_count"] - window["dead_letter_count"]
        size_millis = end - parse_millis(window["window_start"])
        if (event_count, size_millis) != (len(sales), view.size_millis):
            violations.append(
                f"{view.name} at {end} counts {event_count} events in {size_millis} ms, "
                f"expected {len(sales)} in {view.size_millis} ms"
            )
    return violations


def check_topic(
    view: View, records: list[tuple[int, JsonObject]], sales_by_end: dict[int, list[Sale]]
) -> list[str]:
    """Requires exactly the expected rows, each with its window's last millisecond."""
    rows_by_end = defaultdict(list)
    for timestamp, row in records:
        rows_by_end[timestamp + 1].append(row)
    return [
        f"topic {violation}"
        for end in sorted(rows_by_end.keys() | sales_by_end.keys())
        for violation in compare_rows(view, end, rows_by_end[end], sales_by_end.get(end, []))
    ]


def check_row_reads(history: History) -> list[str]:
    """Requires that each read has the change that was acknowledged before it."""
    reads = history.row_reads.read()
    violations = [] if reads else ["no row was read"]
    for read in reads:
        expected_row = read["expected_row"]
        if expected_row is None:
            is_correct = read["status"] == 404 and "unknown_row" in read["response"]
        else:
            is_correct = read["status"] == 200 and json.loads(read["response"]) == expected_row
        if not is_correct:
            violations.append(f"wrong row: {read}")
    return violations


def check_recovery(history: History) -> list[str]:
    """Requires documented answers, and limits the time between a client's answers or windows."""
    violations = [f"undocumented answer: {error}" for error in history.errors.read()]
    progress_times = defaultdict(list)
    for request in history.requests.read():
        progress_times[f"producer {request['producer']}"].append(request["time"])
        if request["status"] != 200:
            violations.append(f"final status {request['status']}: {request['response']}")
    for window in history.windows.read():
        progress_times[f"stream of {window['view']}"].append(window["time"])
    # During a hold of the watermark, check_window_lateness limits the streams by event time.
    hold_intervals = list_hold_intervals(history)
    holds_by_client = {
        f"stream of {view.name}": hold_intervals for view in VIEWS if view.is_by_event_time
    }
    stalls = [
        (end - start, client, start)
        for client, times in progress_times.items()
        for start, end in pairwise(times)
        if not any(
            hold_start <= end and start <= hold_end
            for hold_start, hold_end in holds_by_client.get(client, [])
        )
    ]
    print_counts({"joins: longest stall in ms of one client": round(max(stalls)[0] * 1000)})
    return violations + [
        f"no progress of {client} for {seconds:.1f} s from {start}"
        for seconds, client, start in stalls
        if seconds > MAX_STALL_SECONDS
    ]
