"""The files in which the clients record what they sent and received."""

from pathlib import Path

from ..json_log import JsonLog


class History:
    """One entry per finished request, window, Kafka record and undocumented answer."""

    def __init__(self, directory: Path) -> None:
        self.requests = JsonLog(directory / "joins-requests.ndjson")
        self.row_reads = JsonLog(directory / "joins-row-reads.ndjson")
        self.windows = JsonLog(directory / "joins-windows.ndjson")
        self.topics = JsonLog(directory / "joins-topics.ndjson")
        self.faults = JsonLog(directory / "events.ndjson")
        self.errors = JsonLog(directory / "joins-errors.ndjson")
