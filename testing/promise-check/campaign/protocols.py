"""The ports and credentials with which the campaign's clients reach a node."""

import http.client
import os
from collections.abc import Iterator
from contextlib import closing, contextmanager

# Every host has its own network namespace, so these ports are always free.
INTERNAL_PORT = 15070
HTTP_PORT = 15080
KAFKA_PORT = 15092
USER = "check"
TOKEN_VARIABLE = "SPILLWAY_TOKEN"
CONNECT_TIMEOUT_SECONDS = 1
CONNECTION_ERRORS = (OSError, http.client.HTTPException)
RETRIABLE_STATUSES = (429, 503)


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


def create_kcat_command(address: str, topic: str) -> list[str]:
    """Returns an authenticated kcat command, without its mode."""
    return [
        *("kcat", "-b", f"{address}:{KAFKA_PORT}", "-t", topic),
        *("-X", "security.protocol=SASL_PLAINTEXT", "-X", "sasl.mechanism=PLAIN"),
        *("-X", f"sasl.username={USER}", "-X", f"sasl.password={os.environ[TOKEN_VARIABLE]}"),
    ]
