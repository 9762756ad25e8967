"""The files in which the clients record what they sent and received."""

import hashlib
import json
from pathlib import Path

from ..json_log import JsonLog, JsonObject
from ..protocols import parse_millis

LIVE_READER = "live stream"
LATER_READER = "later stream"
KAFKA_READER = "kafka"
COMPARED_COLUMNS = ("id", "event_count", "total", "part", "row_num", "payload")


class History:
    """One entry per finished request, per window and reader, and per undocumented answer."""

    def __init__(self, directory: Path) -> None:
        self.requests = JsonLog(directory / "large-state-requests.ndjson")
        self.windows = JsonLog(directory / "large-state-windows.ndjson")
        self.errors = JsonLog(directory / "large-state-errors.ndjson")

    def record_window(self, view_name: str, reader: str, window: JsonObject) -> None:
        """Appends the summary of a window of an event stream."""
        self.windows.append(
            view=view_name,
            reader=reader,
            start=parse_millis(window["window_start"]),
            acknowledged_count=window["acknowledged_count"],
            dead_letter_count=window["dead_letter_count"],
            row_count=len(window["rows"]),
            digest=sum(map(compute_digest, window["rows"])),
        )

    def record_error(self, view_name: str, reader: str, message: str) -> None:
        """Appends an undocumented answer."""
        self.errors.append(view=view_name, reader=reader, message=message)


def compute_digest(row: JsonObject) -> int:
    """Returns a hash of `row`. A window is recorded as the sum of these, in place of its rows."""
    text = repr([row.get(column) for column in COMPARED_COLUMNS])
    return int.from_bytes(hashlib.md5(text.encode(), usedforsecurity=False).digest())


def get_arrival_millis(request: JsonObject) -> int:
    """Returns the arrival time of an acknowledged entry of `History.requests`."""
    return parse_millis(json.loads(request["response"])["arrival_time"])
