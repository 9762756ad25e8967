"""The views of large-state.sql, and the events of each request as a function of its seed."""

import random
from dataclasses import dataclass
from typing import NamedTuple

SHORT_KEY_WIDTH = 12
OVERSIZED_EVENT_COUNT = 8000


@dataclass(frozen=True)
class View:
    """A view and its table. Each request has `event_count` distinct items of `item_count`."""

    name: str
    table: str
    window_seconds: int
    item_count: int
    event_count: int

    @property
    def window_millis(self) -> int:
        """The length of a window."""
        return self.window_seconds * 1000

    def get_window_start(self, time_millis: int) -> int:
        """Returns the start of the window that contains `time_millis`."""
        return time_millis - time_millis % self.window_millis


WIDE_TOTALS = View("wide_totals", "wide_input", window_seconds=20, item_count=100, event_count=100)
LARGE_TOP = View("large_top", "large_input", window_seconds=5, item_count=60_000, event_count=500)
TRIAL_TOP = View("trial_top", "trial_input", window_seconds=1, item_count=3000, event_count=2000)
VIEWS = (WIDE_TOTALS, LARGE_TOP, TRIAL_TOP)


class Event(NamedTuple):
    """A row of any of the tables. `width` is the length of the key in TRIAL_TOP."""

    item: int
    amount: int
    width: int

    def format_line(self) -> str:
        """Returns the event as a line of NDJSON."""
        return f'{{"item":{self.item},"amount":{self.amount},"width":{self.width}}}\n'


def create_events(view: View, seed: int, is_oversized: bool = False) -> list[Event]:
    """Returns one request. An oversized one has 160 MB of state in TRIAL_TOP, which is spilled.

    Amounts have 44 random bits, so that no two totals of a top-k are equal.
    """
    rng = random.Random(seed)
    if is_oversized:
        return [Event(item, rng.getrandbits(44), 20_000) for item in range(OVERSIZED_EVENT_COUNT)]
    items = rng.sample(range(view.item_count), view.event_count)
    return [Event(item, rng.getrandbits(44), SHORT_KEY_WIDTH) for item in items]
