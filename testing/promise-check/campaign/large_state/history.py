"""The files in which the clients record what they sent and received."""

import hashlib
import json
from datetime import datetime
from pathlib import Path

from ..json_log import JsonLog, JsonObject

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


def compute_digest(row: JsonObject) -> int:
    """Returns a hash of `row`. A window is recorded as the sum of these, in place of its rows."""
    text = repr([row.get(column) for column in COMPARED_COLUMNS])
    return int.from_bytes(hashlib.md5(text.encode(), usedforsecurity=False).digest())


def parse_millis(timestamp: str) -> int:
    """Converts ISO 8601 to epoch milliseconds."""
    return round(datetime.fromisoformat(timestamp).timestamp() * 1000)


def get_arrival_millis(request: JsonObject) -> int:
    """Returns the arrival time of an acknowledged entry of `History.requests`."""
    return parse_millis(json.loads(request["response"])["arrival_time"])
