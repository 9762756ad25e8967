#!/usr/bin/env python3
"""Compares the delay of windows by event time and by arrival time, and checks their counts."""

import argparse
import collections
import datetime
import json
import pathlib
import random
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request
import uuid

DIRECTORY = pathlib.Path(__file__).resolve().parent
WATERMARK_DELAY_SECONDS = {"by_arrival": 0, "by_event": 1, "by_event_joined": 1}
PRODUCT_COUNT = 1000
CATEGORY_COUNT = 10
BATCH_INTERVAL_SECONDS = 0.02
BATCH_EVENT_COUNT = 400
MAX_DISORDER_MILLIS = 300
WARM_UP_SECONDS = 10


def parse_seconds(text):
    return datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def send_events(url, table, events):
    """Returns the arrival time in seconds."""
    request = urllib.request.Request(
        f"{url}/v1/tables/{table}/events",
        "\n".join(map(json.dumps, events)).encode(),
        {"Idempotency-Key": str(uuid.uuid4())},
    )
    with urllib.request.urlopen(request) as response:
        return parse_seconds(json.load(response)["arrival_time"])


def wait_for_views(url):
    for _ in range(600):
        try:
            urllib.request.urlopen(f"{url}/v1/views/by_event_joined/windows").close()
            return
        except OSError:
            time.sleep(0.2)
    raise TimeoutError(f"{url} has no views after 120 s")


def follow_view(url, view, windows):
    """Adds each window to `windows` by its start, with the time of its reception."""
    with urllib.request.urlopen(f"{url}/v1/views/{view}/stream") as stream:
        for line in stream:
            window = json.loads(line[5:]) if line.startswith(b"data:") else {}
            if "rows" in window:
                windows[int(parse_seconds(window["window_start"]))] = (time.time(), window)


def send_clicks(url, end_seconds):
    """Returns the expected count of each view, second and category."""
    counts = collections.defaultdict(collections.Counter)
    while (now := time.time()) < end_seconds:
        clicks = [
            {
                "product_id": random.randrange(PRODUCT_COUNT),
                "millis": int(now * 1000) - random.randrange(MAX_DISORDER_MILLIS),
            }
            for _ in range(BATCH_EVENT_COUNT)
        ]
        arrival_second = int(send_events(url, "clicks", clicks))
        for click in clicks:
            category = click["product_id"] % CATEGORY_COUNT
            counts["by_arrival", arrival_second][category] += 1
            counts["by_event", click["millis"] // 1000][category] += 1
            counts["by_event_joined", click["millis"] // 1000][category] += 1
        time.sleep(max(0, now + BATCH_INTERVAL_SECONDS - time.time()))
    return counts


def measure_delays(url, duration_seconds):
    wait_for_views(url)
    products = [{"product_id": n, "category": n % CATEGORY_COUNT} for n in range(PRODUCT_COUNT)]
    send_events(url, "products", products)
    windows = {view: {} for view in WATERMARK_DELAY_SECONDS}
    for view in windows:
        threading.Thread(target=follow_view, args=(url, view, windows[view]), daemon=True).start()
    first_second = int(time.time()) + WARM_UP_SECONDS
    seconds = range(first_second, first_second + duration_seconds)
    counts = send_clicks(url, seconds.stop + 5)
    for view, watermark_delay in WATERMARK_DELAY_SECONDS.items():
        delays = []
        for second in seconds:
            received_seconds, window = windows[view][second]
            actual = {row["category"]: row["click_count"] for row in window["rows"]}
            assert actual == counts[view, second], f"expected {counts[view, second]} in {window}"
            delays.append((received_seconds - second - 1 - watermark_delay) * 1000)
        print(f"{view}: exact, median {statistics.median(delays):.0f} ms, max {max(delays):.0f} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--first-port", type=int, default=8080)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as data_directory:
        cluster = subprocess.Popen(
            [DIRECTORY.parents[1] / "bin/spillway", "cluster", "start", "--max-workers=0"]
            + [f"--data-dir={data_directory}/cluster", f"--sql={DIRECTORY}/views.sql"]
            + [f"--http-port={arguments.first_port}", f"--kafka-port={arguments.first_port + 20}"],
            stdout=subprocess.DEVNULL,
        )
        try:
            measure_delays(f"http://127.0.0.1:{arguments.first_port}", arguments.seconds)
        finally:
            cluster.terminate()
            cluster.wait()


if __name__ == "__main__":
    main()
