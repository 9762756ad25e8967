"""HTTP producers that change the keyed table `items`, and that send events to `sales`."""

import json
import random
import time
import uuid
from urllib.parse import quote

from ..json_log import JsonObject
from ..protocols import RetryingClient
from .history import History

UPSERT_PATH = "/v1/tables/items/events"
DELETION_PATH = "/v1/tables/items/deletions"
SALES_PATH = "/v1/tables/sales/events"
ITEMS = ["", "null", *(f'é "{index}"' for index in range(58))]
CATEGORIES = [None, "", "books", "toys", "tools"]
SALES_PER_REQUEST = 10
MEAN_INTERVAL_SECONDS = 0.1
TIMEOUT_SECONDS = 3
RECOVERY_TIMEOUT_SECONDS = 60
HOUR_MILLIS = 3_600_000


def create_sale_millis() -> int | None:
    """Returns an event time that is out of order, and rarely late, far in the future or NULL."""
    now_millis = round(time.time() * 1000)
    usual_millis = now_millis - random.randrange(1500)
    choices = [usual_millis, now_millis - random.randrange(6000), now_millis + HOUR_MILLIS, None]
    return random.choices(choices, weights=[986, 10, 2, 2])[0]


class Producer:
    """Sends one request at a time, until the monotonic time `load_end`."""

    def __init__(self, addresses: list[str], history: History, load_end: float) -> None:
        self._client = RetryingClient(addresses, load_end + RECOVERY_TIMEOUT_SECONDS)
        self._history = history
        self._load_end = load_end
        self._producer_id = uuid.uuid4().hex
        self._sequence = 0

    def send_sales(self) -> None:
        """Sends events with few items, so that a request often has equal rows."""
        while self._wait_for_next_request():
            request_id = random.getrandbits(50)
            items = random.sample([*ITEMS, None, "unknown"], 6)
            sales = [
                {
                    "request_id": request_id,
                    "index": index,
                    "item": random.choice(items),
                    "sale_millis": create_sale_millis(),
                }
                for index in range(SALES_PER_REQUEST)
            ]
            self._deliver_records(SALES_PATH, sales)

    def send_changes(self, items: list[str]) -> None:
        """Changes `items`, which no other producer changes, and reads some changes back."""
        while self._wait_for_next_request():
            keys = [{"item": item} for item in random.choices(items, k=3)]
            if random.random() < 0.25:
                self._deliver_records(DELETION_PATH, keys)
                expected_row = None
            else:
                rows = [
                    dict(key, category=random.choice(CATEGORIES), revision=random.getrandbits(30))
                    for key in keys
                ]
                self._deliver_records(UPSERT_PATH, rows)
                expected_row = rows[-1]
            if random.random() < 0.2:
                self._read_row(keys[-1]["item"], expected_row)

    def _wait_for_next_request(self) -> bool:
        time.sleep(random.uniform(0, 2 * MEAN_INTERVAL_SECONDS))
        if random.random() < 0.1:
            self._client.select_random_node()
        return time.monotonic() < self._load_end

    def _deliver_records(self, path: str, records: list[JsonObject]) -> None:
        headers = {"Producer-Id": self._producer_id, "Producer-Sequence": str(self._sequence)}
        body = "\n".join(map(json.dumps, records)).encode()
        send_time, is_connected = time.time(), self._client.is_connected()
        previous_refusal_count = self._client.refusal_count
        status, response = self._client.deliver_request(path, TIMEOUT_SECONDS, headers, body)
        self._sequence += 1
        self._history.requests.append(
            path=path,
            producer=self._producer_id,
            records=records,
            send_time=send_time,
            is_connected=is_connected,
            was_refused=self._client.refusal_count > previous_refusal_count,
            status=status,
            response=response,
        )

    def _read_row(self, item: str, expected_row: JsonObject | None) -> None:
        self._client.select_random_node()
        path = f"/v1/tables/items/rows?key.item={quote(item)}"
        status, response = self._client.deliver_request(path, TIMEOUT_SECONDS)
        self._history.row_reads.append(
            item=item, expected_row=expected_row, status=status, response=response
        )
