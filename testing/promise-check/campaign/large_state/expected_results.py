"""Computes each view's rows from the acknowledged requests alone."""

import hashlib
from collections import Counter

from ..json_log import JsonObject
from .workload import LARGE_TOP, SHORT_KEY_WIDTH, WIDE_TOTALS, View, create_events

# The constants of large-state.sql.
WIDE_KEY_WIDTH = 8000
LARGE_TOP_ROW_COUNT = 12_000
PAYLOAD_HASH_COUNT = 12
TRIAL_PARTITION_COUNT = 10
TRIAL_TOP_ROW_COUNT = 20


def compute_rows(view: View, request_seeds: list[int]) -> list[JsonObject]:
    """Returns the rows of a window that consists of the requests with `request_seeds`."""
    event_counts: Counter[int] = Counter()
    totals: Counter[int] = Counter()
    for seed in request_seeds:
        for event in create_events(view, seed):
            event_counts[event.item] += 1
            totals[event.item] += event.amount
    ranked_items = [item for item, _ in totals.most_common()]

    def create_row(item: int, **columns: object) -> JsonObject:
        return {"event_count": event_counts[item], "total": totals[item], **columns}

    if view == WIDE_TOTALS:
        return [create_row(item, id=pad_key(item, WIDE_KEY_WIDTH)) for item in ranked_items]
    if view == LARGE_TOP:
        return [
            create_row(item, id=item, row_num=rank, payload=compute_payload(totals[item]))
            for rank, item in enumerate(ranked_items[:LARGE_TOP_ROW_COUNT], start=1)
        ]
    rows = []
    for part in range(TRIAL_PARTITION_COUNT):
        items = [item for item in ranked_items if item % TRIAL_PARTITION_COUNT == part]
        rows += [
            create_row(item, id=pad_key(item, SHORT_KEY_WIDTH), part=part, row_num=rank)
            for rank, item in enumerate(items[:TRIAL_TOP_ROW_COUNT], start=1)
        ]
    return rows


def pad_key(item: int, width: int) -> str:
    """Returns RPAD(CAST(item AS STRING), width, 'x')."""
    return str(item).ljust(width, "x")


def compute_payload(total: int) -> str:
    """Returns the column `payload` of LARGE_TOP."""
    texts = (f"{index}:{total}" for index in range(PAYLOAD_HASH_COUNT))
    return "".join(hashlib.sha256(text.encode()).hexdigest() for text in texts)
