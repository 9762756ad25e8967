"""Append-only NDJSON files."""

import json
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]


@dataclass(frozen=True)
class JsonLog:
    """A file of timestamped entries, to which several threads and processes may append."""

    path: Path

    def append(self, **fields: object) -> None:
        """Writes one entry, with the current Unix time in its member `time`."""
        with self.path.open("a") as file:
            file.write(json.dumps({"time": round(time.time(), 3), **fields}) + "\n")

    def read(self, **expected_fields: object) -> list[JsonObject]:
        """Returns the entries that contain `expected_fields`."""
        lines = self.path.read_text().splitlines() if self.path.exists() else []
        entries = map(json.loads, lines)
        return [entry for entry in entries if expected_fields.items() <= entry.items()]
