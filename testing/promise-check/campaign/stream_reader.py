"""Follows a view as server-sent events, and resumes on a random node every few seconds."""

import json
import random
import time
from collections.abc import Callable, Iterator
from http.client import HTTPResponse

from .json_log import JsonObject
from .protocols import CONNECTION_ERRORS, RETRIABLE_STATUSES, parse_millis, send_request

READ_TIMEOUT_SECONDS = 5
CONNECTION_LIFETIME_SECONDS = 7
RETRY_DELAY_SECONDS = 0.1


def parse_events(response: HTTPResponse) -> Iterator[dict[str, str]]:
    """Yields the fields of each complete event. Spillway sends each field on one line."""
    fields: dict[str, str] = {}
    while (line := response.readline()).endswith(b"\n"):
        if line.strip():
            name, _, value = line.decode().partition(":")
            fields[name] = value.strip()
        else:
            yield fields
            fields = {}


class StreamReader:
    """Passes every window of a view, from the earliest one, to `record_window`."""

    def __init__(
        self,
        view_name: str,
        addresses: list[str],
        record_window: Callable[[JsonObject], None],
        record_error: Callable[[str], None],
    ) -> None:
        self._view_name = view_name
        self._addresses = addresses
        self._record_window = record_window
        self._record_error = record_error
        self._last_event_id = ""
        self._window_end_millis = 0

    def read_until(self, is_done: Callable[[int], bool]) -> None:
        """Reads until `is_done` accepts the end of the last window, in epoch milliseconds."""
        while not is_done(self._window_end_millis):
            try:
                self._read_connection(is_done)
            except CONNECTION_ERRORS:
                time.sleep(RETRY_DELAY_SECONDS)

    def _read_connection(self, is_done: Callable[[int], bool]) -> None:
        address = random.choice(self._addresses)
        headers = {"Last-Event-ID": self._last_event_id} if self._last_event_id else {}
        path = f"/v1/views/{self._view_name}/stream" + ("" if headers else "?from=earliest")
        with send_request(address, path, READ_TIMEOUT_SECONDS, headers) as response:
            if response.status != 200:
                if response.status not in RETRIABLE_STATUSES:
                    self._record_error(f"status {response.status}: {response.read().decode()}")
                raise ConnectionError(f"status {response.status}")
            deadline = time.monotonic() + CONNECTION_LIFETIME_SECONDS
            for fields in parse_events(response):
                self._handle_event(fields)
                if time.monotonic() > deadline or is_done(self._window_end_millis):
                    return

    def _handle_event(self, fields: dict[str, str]) -> None:
        if fields.get("event") == "error":
            if json.loads(fields["data"])["error"] != "unavailable":
                self._record_error(fields["data"])
            raise ConnectionError(fields["data"])
        if "data" in fields:
            window = json.loads(fields["data"])
            self._window_end_millis = parse_millis(window["window_end"])
            self._record_window(window)
        self._last_event_id = fields.get("id", self._last_event_id)
