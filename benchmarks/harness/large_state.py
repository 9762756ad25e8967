"""An HTTP load whose keys are nearly all new, with a subscriber and an oracle for its view."""

import http.client
import itertools
import json
import time
import urllib.error
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import datetime

from .faults import sleep_until

BATCHES_PER_SECOND = 20
MAX_BATCH_SIZE = 500_000
CONCURRENT_REQUEST_COUNT = 6
RETRY_DELAY_SECONDS = 0.02
TIMEOUT_SECONDS = 120
RETRIED_STATUSES = (429, 503)
CONNECTION_ERRORS = (OSError, http.client.HTTPException)

# Multiplication by an odd number permutes the keys, so they are distinct and in no order.
KEY_MULTIPLIER = 0x9E3779B97F4A7C15
KEY_MASK = (1 << 63) - 1

CUMULATE = "TABLE(CUMULATE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND, INTERVAL '1' DAY))"
HOP = "TABLE(HOP(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND, INTERVAL '1' HOUR))"
REPEATED_KEYS = "SELECT id, COUNT(*) AS total FROM {} GROUP BY window_end, id HAVING COUNT(*) > 1"
QUERIES = {
    "cumulate": REPEATED_KEYS.format(CUMULATE),
    "hop": REPEATED_KEYS.format(HOP),
    "distinct": f"SELECT COUNT(DISTINCT id) AS total FROM {CUMULATE} GROUP BY window_end",
}


def create_script(query_name):
    table = "CREATE TABLE events (id BIGINT, arrival_time AS PROCTIME()) WITH ('format' = 'json');"
    return f"{table}\nCREATE VIEW measured AS {QUERIES[query_name]};\n"


def list_batch_sizes(rate, seconds):
    size = rate // BATCHES_PER_SECOND
    if not 2 <= size <= MAX_BATCH_SIZE:
        limits = f"{2 * BATCHES_PER_SECOND} to {MAX_BATCH_SIZE * BATCHES_PER_SECOND}"
        raise SystemExit(f"a rate must be from {limits}, but is {rate}")
    return [size] * (seconds * BATCHES_PER_SECOND)


def get_repeated_key(batch):
    return (batch // 2 * MAX_BATCH_SIZE + batch % 2) * KEY_MULTIPLIER & KEY_MASK


def parse_time(text):
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


@dataclass(frozen=True)
class Window:
    start_seconds: float
    end_seconds: float
    delay_millis: float
    rows: list


@dataclass
class LargeStateLoad:
    """Each batch has at least two new keys, and repeats one key of the batch with half its number."""

    urls: list
    query_name: str
    batch_sizes: list
    arrival_seconds_by_batch: dict = field(default_factory=dict)
    windows: list = field(default_factory=list)
    _end_seconds: float = float("inf")

    def run(self, start_seconds):
        """Returns once the last acknowledged batch is in a received window."""
        with ThreadPoolExecutor(1) as subscriber, ThreadPoolExecutor(CONCURRENT_REQUEST_COUNT) as producers:
            subscription = subscriber.submit(self._follow_view, start_seconds)
            try:
                requests = []
                for batch in range(len(self.batch_sizes)):
                    sleep_until(start_seconds + batch / BATCHES_PER_SECOND)
                    requests.append(producers.submit(self._send_batch, batch))
                for request in requests:
                    request.result()
            finally:
                producers.shutdown(cancel_futures=True)
                self._end_seconds = max(self.arrival_seconds_by_batch.values(), default=0)
            subscription.result()

    def count_keys(self, epoch_seconds):
        arrivals = self.arrival_seconds_by_batch.items()
        return sum(self.batch_sizes[batch] for batch, arrival in arrivals if arrival < epoch_seconds)

    def is_exact(self):
        ends = [window.end_seconds for window in self.windows]
        first_end = min(self.arrival_seconds_by_batch.values()) // 1 + 1
        return (
            ends[0] <= first_end
            and all(later - earlier == 1 for earlier, later in zip(ends, ends[1:]))
            and all(self._has_expected_rows(window) for window in self.windows)
        )

    def _has_expected_rows(self, window):
        batches = {
            batch
            for batch, arrival in self.arrival_seconds_by_batch.items()
            if window.start_seconds <= arrival < window.end_seconds
        }
        repeating = [batch for batch in batches if batch // 2 in batches]
        if self.query_name == "distinct":
            total = sum(self.batch_sizes[batch] + 1 for batch in batches) - len(repeating)
            return window.rows == ([{"total": total}] if batches else [])
        expected = [{"id": key, "total": 2} for key in sorted(map(get_repeated_key, repeating))]
        return sorted(window.rows, key=lambda row: row["id"]) == expected

    def _send_batch(self, batch):
        first = batch * MAX_BATCH_SIZE
        keys = [index * KEY_MULTIPLIER & KEY_MASK for index in range(first, first + self.batch_sizes[batch])]
        body = b'{"id":%d}\n' * (len(keys) + 1) % (*keys, get_repeated_key(batch))
        headers = {"Idempotency-Key": str(uuid.uuid4()), "Content-Type": "application/x-ndjson"}
        for url in self._cycle_urls(batch):
            request = urllib.request.Request(f"{url}/v1/tables/events/events", body, headers)
            try:
                with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
                    self.arrival_seconds_by_batch[batch] = parse_time(json.load(response)["arrival_time"])
                    return
            except CONNECTION_ERRORS as error:
                raise_unless_temporary(error)

    def _follow_view(self, start_seconds):
        position = f"from={int(start_seconds) * 1000}"
        while True:
            for url in self._cycle_urls(0):
                window_count = len(self.windows)
                stream_url = f"{url}/v1/views/measured/stream?{position}"
                try:
                    with urllib.request.urlopen(stream_url, timeout=TIMEOUT_SECONDS) as response:
                        for event_id, window in read_windows(response):
                            position = f"last_event_id={event_id}"
                            self.windows.append(window)
                            if window.end_seconds > self._end_seconds:
                                return
                except CONNECTION_ERRORS as error:
                    raise_unless_temporary(error)
                if len(self.windows) > window_count:
                    break

    def _cycle_urls(self, first_index):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        for index in itertools.count(first_index):
            yield self.urls[index % len(self.urls)]
            if time.monotonic() > deadline:
                raise TimeoutError(f"no node has answered for {TIMEOUT_SECONDS} s")
            time.sleep(RETRY_DELAY_SECONDS)


def raise_unless_temporary(error):
    if isinstance(error, urllib.error.HTTPError) and error.code not in RETRIED_STATUSES:
        raise error


def read_windows(response):
    """Yields the id and the window of each complete server-sent event."""
    fields = {}
    for line in response:
        if line != b"\n":
            name, _, value = line.decode().partition(": ")
            fields[name] = value.strip()
            continue
        received_seconds = time.time()
        if "data" in fields and "event" not in fields:
            data = json.loads(fields["data"])
            start, end = parse_time(data["window_start"]), parse_time(data["window_end"])
            yield fields["id"], Window(start, end, 1000 * (received_seconds - end), data["rows"])
        fields = {}
