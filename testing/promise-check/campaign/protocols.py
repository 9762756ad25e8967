"""The ports and credentials with which the campaign's clients reach a node."""

import http.client
import os
import random
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from datetime import datetime

# Every host has its own network namespace, so these ports are always free.
INTERNAL_PORT = 15070
HTTP_PORT = 15080
KAFKA_PORT = 15092
USER = "check"
TOKEN_VARIABLE = "SPILLWAY_TOKEN"
CONNECT_TIMEOUT_SECONDS = 1
CONNECTION_ERRORS = (OSError, http.client.HTTPException)
RETRIABLE_STATUSES = (429, 503)
NO_RESPONSE = 0
RETRY_DELAY_SECONDS = 0.2


@contextmanager
def send_request(
    address: str,
    path: str,
    timeout_seconds: float,
    headers: dict[str, str] | None = None,
    body: bytes | None = None,
) -> Iterator[http.client.HTTPResponse]:
    """Yields the response to a GET request, or to a POST request if there is a `body`."""
    connect_timeout = min(timeout_seconds, CONNECT_TIMEOUT_SECONDS)
    all_headers = {"Authorization": f"Bearer {os.environ[TOKEN_VARIABLE]}", **(headers or {})}
    with closing(http.client.HTTPConnection(address, HTTP_PORT, connect_timeout)) as connection:
        connection.connect()
        connection.sock.settimeout(timeout_seconds)
        connection.request("GET" if body is None else "POST", path, body, all_headers)
        yield connection.getresponse()


class RetryingClient:
    """Repeats a request on random nodes until it has a final answer, or until `deadline`."""

    def __init__(self, addresses: list[str], deadline: float) -> None:
        self._addresses = addresses
        self._deadline = deadline
        self._address = addresses[0]
        self._answered_address: str | None = None
        self.refusal_count = 0

    def is_connected(self) -> bool:
        """Returns whether the node of the next attempt has answered the last request."""
        return self._address == self._answered_address

    def select_random_node(self) -> None:
        """Changes the node of the next attempt."""
        self._address = random.choice(self._addresses)

    def deliver_request(
        self,
        path: str,
        timeout_seconds: float,
        headers: dict[str, str] | None = None,
        body: bytes | None = None,
    ) -> tuple[int, str]:
        """Returns the status and body of the last attempt, or `NO_RESPONSE` and its error."""
        status, text = NO_RESPONSE, ""
        while time.monotonic() < self._deadline:
            try:
                with send_request(self._address, path, timeout_seconds, headers, body) as response:
                    status, text = response.status, response.read().decode()
            except CONNECTION_ERRORS as error:
                status, text = NO_RESPONSE, str(error)
            if status not in (NO_RESPONSE, *RETRIABLE_STATUSES):
                self._answered_address = self._address
                break
            if status in RETRIABLE_STATUSES:
                self.refusal_count += 1
            self.select_random_node()
            time.sleep(RETRY_DELAY_SECONDS)
        return status, text


def parse_millis(timestamp: str) -> int:
    """Converts ISO 8601 to epoch milliseconds."""
    return round(datetime.fromisoformat(timestamp).timestamp() * 1000)


def create_kcat_command(address: str, topic: str) -> list[str]:
    """Returns an authenticated kcat command, without its mode."""
    return [
        *("kcat", "-b", f"{address}:{KAFKA_PORT}", "-t", topic),
        *("-X", "security.protocol=SASL_PLAINTEXT", "-X", "sasl.mechanism=PLAIN"),
        *("-X", f"sasl.username={USER}", "-X", f"sasl.password={os.environ[TOKEN_VARIABLE]}"),
    ]
