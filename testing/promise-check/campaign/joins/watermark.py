"""Checks that faults delay the windows by event time for a bounded time, and lose no event."""

import json

from ..json_log import JsonObject
from ..protocols import parse_millis
from ..report import print_counts
from .expected_results import STEP_MILLIS, VIEWS, get_step_start
from .history import History
from .producers import SALES_PATH

WATERMARK_DELAY_MILLIS = 2000
# The longest outage that the cluster ignores, and the time to notice a lost node.
DETECTION_MILLIS = 1500
# The hold after a fault, and the one after the last delayed batch.
HOLD_SECONDS = 2 * 10
MAX_LATENESS_SECONDS = 30
# The longest wait for a writer after a fault or a refusal.
MAX_WAIT_SECONDS = 70


def list_hold_intervals(history: History) -> list[tuple[float, float]]:
    """Returns the start and end of each time in which a fault or refusal may hold the watermark."""
    faults = [
        (fault["time"], fault["time"] + fault.get("seconds", 0))
        for fault in history.faults.read(kind="fault")
    ]
    refusals = [
        (request["send_time"], request["time"])
        for request in history.requests.read(was_refused=True)
    ]
    return [(start, end + MAX_WAIT_SECONDS) for start, end in faults + refusals]


def check_late_events(history: History, dead_letters: list[JsonObject]) -> list[str]:
    """Reports each event that was on time when it was sent to a working node, and is late.

    The cluster cannot see a client's lost packets, or that it tries a node which failed earlier.
    """
    packet_losses = history.faults.read(name="packet loss")
    protected_requests = {
        request["records"][0]["request_id"]: request
        for request in history.requests.read(path=SALES_PATH, status=200, is_connected=True)
        if not any(
            fault["time"] < request["time"]
            and request["send_time"] < fault["time"] + fault["seconds"] + 1
            for fault in packet_losses
        )
    }
    delayed_count = sum(
        request["time"] - request["send_time"] > WATERMARK_DELAY_MILLIS / 1000
        for request in protected_requests.values()
    )
    print_counts({"joins: requests that the watermark had to wait for": delayed_count})
    violations = []
    for row in dead_letters:
        sale = json.loads(row["payload"])
        request = protected_requests.get(sale["request_id"])
        if request and row["reason"].startswith("late"):
            watermark_millis = request["send_time"] * 1000 - WATERMARK_DELAY_MILLIS
            step_end = get_step_start(sale["sale_millis"]) + STEP_MILLIS
            if step_end > watermark_millis + DETECTION_MILLIS:
                violations.append(f"late after it was sent at {request['send_time']}: {row}")
    return violations


def check_window_lateness(history: History) -> list[str]:
    """Requires each window soon after the requests that the watermark can wait for are answered."""
    requests = history.requests.read(path=SALES_PATH)
    violations = []
    for view in (view for view in VIEWS if view.is_by_event_time):
        for window in history.windows.read(view=view.name):
            due_time = (parse_millis(window["window_end"]) + WATERMARK_DELAY_MILLIS) / 1000
            hold_end = due_time + HOLD_SECONDS
            answer_time = max(
                (request["time"] for request in requests if request["send_time"] < hold_end),
                default=hold_end,
            )
            if window["time"] > max(answer_time, hold_end) + MAX_LATENESS_SECONDS:
                violations.append(
                    f"{view.name} at {window['window_end']} is {window['time'] - due_time:.1f} s late"
                )
    return violations
