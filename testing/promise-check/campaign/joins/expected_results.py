"""Computes the views of joins.sql from the acknowledged requests."""

import json
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

from ..json_log import JsonObject
from ..protocols import parse_millis
from .history import History
from .producers import SALES_PATH, UPSERT_PATH

DEAD_LETTERS = "dead_letters"
STEP_MILLIS = 1000
HOP_MILLIS = 4000
JOIN_LAG_MILLIS = 1000
MAX_FUTURE_MILLIS = 60_000
Row = tuple[object, ...]


@dataclass(frozen=True)
class Sale:
    """An acknowledged event, with the columns that it has joined."""

    request_id: int
    index: int
    item: str | None
    sale_millis: int | None
    arrival_millis: int
    category: str | None
    revision: int | None

    @property
    def usable_millis(self) -> int | None:
        """The event time, unless it is NULL or too far in the future."""
        limit = self.arrival_millis + MAX_FUTURE_MILLIS
        return None if self.sale_millis is None or self.sale_millis > limit else self.sale_millis

    @property
    def last_millis(self) -> int:
        """The greatest time by which a view can place the event."""
        return max(self.arrival_millis, self.usable_millis or 0)


@dataclass(frozen=True)
class View:
    """`compute_rows` maps the events of one window to the values of `columns` in its rows."""

    name: str
    check: str
    columns: tuple[str, ...]
    compute_rows: Callable[[list[Sale]], list[Row]]
    size_millis: int = STEP_MILLIS
    is_by_event_time: bool = False


def get_step_start(millis: int) -> int:
    """Returns the start of the second that contains `millis`."""
    return millis - millis % STEP_MILLIS


def list_records(history: History) -> Iterator[tuple[str, int, JsonObject]]:
    """Yields the path, arrival time and content of each record, in each producer's order."""
    for request in history.requests.read(status=200):
        arrival_millis = parse_millis(json.loads(request["response"])["arrival_time"])
        for record in request["records"]:
            yield request["path"], arrival_millis, record


def list_sales(history: History) -> list[Sale]:
    """Joins each event with the last change that arrived over 1 s before the event's second."""
    records = list(list_records(history))
    changes = defaultdict(list)
    for path, arrival_millis, record in records:
        if path != SALES_PATH:
            changes[record["item"]].append((arrival_millis, record if path == UPSERT_PATH else {}))
    sales = []
    for path, arrival_millis, record in records:
        if path == SALES_PATH:
            version_millis = get_step_start(arrival_millis) - JOIN_LAG_MILLIS
            item_changes = changes[record["item"]]
            count = bisect_left(item_changes, version_millis, key=lambda change: change[0])
            row = item_changes[count - 1][1] if count else {}
            joined = {"category": row.get("category"), "revision": row.get("revision")}
            sales.append(Sale(**record, **joined, arrival_millis=arrival_millis))
    return sales


def sum_revisions(key_column: str, sales: list[Sale]) -> list[Row]:
    """Returns the key, COUNT(*) and SUM(revision) of each group."""
    groups = defaultdict(list)
    for sale in sales:
        groups[getattr(sale, key_column)].append(sale.revision)
    return [
        (key, len(group), None if set(group) == {None} else sum(filter(None, group)))
        for key, group in groups.items()
    ]


def compute_sale_rows(sales: list[Sale]) -> list[Row]:
    """Returns one row per event."""
    return [(sale.request_id, sale.item, sale.revision) for sale in sales]


def compute_recent_categories(sales: list[Sale]) -> list[Row]:
    """Omits the events without a match."""
    return sum_revisions("category", [sale for sale in sales if sale.revision is not None])


def compute_item_sales(sales: list[Sale]) -> list[Row]:
    """A window of one second joins the same version as its events."""
    counts = Counter((sale.item, sale.revision) for sale in sales)
    return [(item, count, revision) for (item, revision), count in counts.items()]


def compute_category_shares(sales: list[Sale]) -> list[Row]:
    """Returns each category's count beside the total count."""
    total = sum(sale.revision is not None for sale in sales)
    return [(category, count, total) for category, count, _ in compute_recent_categories(sales)]


SUM_COLUMNS = ("sale_count", "revision_sum")
SALE_ROWS = View(
    "sale_rows", "MATERIALIZED_ROWS", ("request_id", "item", "revision"), compute_sale_rows
)
VIEWS = (
    SALE_ROWS,
    View("item_sales", "TABLE_JOINS", ("item", "sale_count", "revision"), compute_item_sales),
    View(
        "recent_categories",
        "TABLE_JOINS",
        ("category", *SUM_COLUMNS),
        compute_recent_categories,
        HOP_MILLIS,
    ),
    View(
        "category_shares",
        "DERIVED_VIEWS",
        ("category", "sale_count", "total"),
        compute_category_shares,
        HOP_MILLIS,
    ),
    View(
        "timed_requests",
        "EVENT_TIME",
        ("request_id", *SUM_COLUMNS),
        partial(sum_revisions, "request_id"),
        is_by_event_time=True,
    ),
    View(
        "timed_categories",
        "EVENT_TIME",
        ("category", *SUM_COLUMNS),
        partial(sum_revisions, "category"),
        HOP_MILLIS,
        is_by_event_time=True,
    ),
)
