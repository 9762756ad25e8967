"""Prints the campaign's part of the report, in the format of the Java checker."""

from collections import Counter
from collections.abc import Mapping

from .cluster import MAX_START_DELAY_MILLIS, MIN_START_DELAY_MILLIS
from .json_log import JsonLog
from .monitor import Monitor

MAX_EXAMPLE_COUNT = 8
MAX_EXAMPLE_LENGTH = 300


def print_counts(counts: Mapping[str, int]) -> None:
    """Prints one line per name, in alphabetical order."""
    for name, count in sorted(counts.items()):
        print(f"{count:13,}  {name}")


def print_statistics(event_log: JsonLog, monitor: Monitor) -> None:
    """Prints which faults were injected, and which mechanisms of the nodes they met."""
    print(f"fault seed {event_log.read(kind='load start')[0]['seed']}")
    print(f"injected worker start delay {MIN_START_DELAY_MILLIS} to {MAX_START_DELAY_MILLIS} ms")
    counts = Counter(f"faults: {fault['name']}" for fault in event_log.read(kind="fault"))
    counts["faults"] = counts.total()
    remounts = event_log.read(kind="remount")
    counts["bytes truncated by power losses"] = sum(event["lost_bytes"] for event in remounts)
    counts.update(monitor.sum_counters())
    print_counts(counts)


def print_verdicts(violations_by_check: Mapping[str, list[str]]) -> None:
    """Prints the outcome of each check, with its first violations."""
    for check, violations in violations_by_check.items():
        print(f"{check}: {len(violations)} VIOLATIONS" if violations else f"{check}: kept")
        for violation in violations[:MAX_EXAMPLE_COUNT]:
            print(f"    {violation[:MAX_EXAMPLE_LENGTH]}")
