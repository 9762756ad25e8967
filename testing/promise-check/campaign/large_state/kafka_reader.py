"""Reads a whole view with kcat, which is based on librdkafka."""

import json
import subprocess
from collections import Counter

from ..protocols import create_kcat_command, parse_millis
from .history import KAFKA_READER, History, compute_digest
from .workload import View


def read_topic(view: View, address: str, history: History, timeout_seconds: int) -> None:
    """Records each window that has rows, and an error for each row that is out of order."""
    command = [
        *("timeout", "--foreground", str(timeout_seconds)),
        *create_kcat_command(address, view.name),
        *("-C", "-e", "-q", "-f", "%p %o %s\n"),
    ]
    row_counts: Counter[int] = Counter()
    digests: Counter[int] = Counter()
    positions: dict[str, tuple[int, int]] = {}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout or ():
            partition, offset, text = line.split(" ", 2)
            row = json.loads(text)
            start = parse_millis(row["window_start"])
            previous_offset, previous_start = positions.get(partition, (-1, 0))
            if int(offset) != previous_offset + 1 or start < previous_start:
                message = f"offset {offset} of partition {partition} is out of order"
                history.record_error(view.name, KAFKA_READER, message)
            positions[partition] = (int(offset), start)
            row_counts[start] += 1
            digests[start] += compute_digest(row)
    for start, row_count in row_counts.items():
        history.windows.append(
            view=view.name,
            reader=KAFKA_READER,
            start=start,
            row_count=row_count,
            digest=digests[start],
        )
