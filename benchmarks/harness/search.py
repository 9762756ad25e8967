"""The search for the highest rate that a system sustains."""

import math

DELAY_LIMIT_MILLIS = 500
RATE_RESOLUTION = 1.12
MIN_RATE = 10_000


class RateSearch:
    """Multiplies or divides the rate by `step` until the outcome changes, and then bisects."""

    def __init__(self, first_rate, step):
        self.next_rate = first_rate
        self.sustained_rate = 0
        self.failed_rate = math.inf
        self._step = step

    def is_finished(self):
        return self.failed_rate <= RATE_RESOLUTION * self.sustained_rate or self.next_rate < MIN_RATE

    def record_outcome(self, is_sustained):
        """Records the outcome at `next_rate`, and sets that to a new multiple of 100."""
        if is_sustained:
            self.sustained_rate = self.next_rate
        else:
            self.failed_rate = self.next_rate
        if self.failed_rate == math.inf:
            rate = self.sustained_rate * self._step
        else:
            rate = math.sqrt(self.sustained_rate * self.failed_rate) or self.failed_rate / self._step
        self.next_rate = int(round(rate, -2))
