"""Computes each view's rows from the acknowledged requests alone."""

import hashlib
from collections import Counter

from ..json_log import JsonObject
from .workload import LARGE_TOP, WIDE_TOTALS, View, create_events

GroupKey = tuple[int, int]
"""An item and the width of its key."""

# The constants of large-state.sql.
WIDE_KEY_WIDTH = 8000
LARGE_TOP_ROW_COUNT = 12_000
PAYLOAD_HASH_COUNT = 12
TRIAL_PARTITION_COUNT = 10
TRIAL_TOP_ROW_COUNT = 20


def compute_rows(view: View, requests: list[JsonObject]) -> list[JsonObject]:
    """Returns the rows of a window that consists of `requests`."""
    event_counts: Counter[GroupKey] = Counter()
    totals: Counter[GroupKey] = Counter()
    for request in requests:
        for event in create_events(view, request["seed"], request["is_oversized"]):
            event_counts[event.item, event.width] += 1
            totals[event.item, event.width] += event.amount
    ranked_keys = [key for key, _ in totals.most_common()]

    def create_row(key: GroupKey, **columns: object) -> JsonObject:
        return {"event_count": event_counts[key], "total": totals[key], **columns}

    if view == WIDE_TOTALS:
        return [create_row(key, id=pad_key(key[0], WIDE_KEY_WIDTH)) for key in ranked_keys]
    if view == LARGE_TOP:
        return [
            create_row(key, id=key[0], row_num=rank, payload=compute_payload(totals[key]))
            for rank, key in enumerate(ranked_keys[:LARGE_TOP_ROW_COUNT], start=1)
        ]
    rows = []
    for part in range(TRIAL_PARTITION_COUNT):
        keys = [key for key in ranked_keys if key[0] % TRIAL_PARTITION_COUNT == part]
        rows += [
            create_row(key, id=pad_key(*key), part=part, row_num=rank)
            for rank, key in enumerate(keys[:TRIAL_TOP_ROW_COUNT], start=1)
        ]
    return rows


def pad_key(item: int, width: int) -> str:
    """Returns RPAD(CAST(item AS STRING), width, 'x')."""
    return str(item).ljust(width, "x")


def compute_payload(total: int) -> str:
    """Returns the column `payload` of LARGE_TOP."""
    texts = (f"{index}:{total}" for index in range(PAYLOAD_HASH_COUNT))
    return "".join(hashlib.sha256(text.encode()).hexdigest() for text in texts)
