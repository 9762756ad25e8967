"""Runs the three sequences of faults concurrently. None of them waits for an outage to end."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed

from ..cluster import Cluster
from ..monitor import Monitor
from .environment import EnvironmentFaults
from .nodes import NodeFaults
from .workers import WorkerFaults

# The first fault comes 2 s into the first burst.
START_DELAY_SECONDS = 17
# No fault starts in this last part of the load, so that all have ended with it.
END_MARGIN_SECONDS = 20


def inject_faults(cluster: Cluster, monitor: Monitor, seed: int, load_seconds: int) -> None:
    """Injects faults into a load that starts now, and returns when the last one has ended."""
    deadline = time.monotonic() + load_seconds - END_MARGIN_SECONDS
    injectors = [
        NodeFaults(cluster, monitor, random.Random(seed), deadline),
        EnvironmentFaults(cluster, monitor, random.Random(seed + 1), deadline),
        WorkerFaults(cluster, monitor, random.Random(seed + 2), deadline),
    ]
    time.sleep(START_DELAY_SECONDS)
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(injectors)) as pool:
        futures = [pool.submit(injector.inject_rounds, stop_event) for injector in injectors]
        try:
            for future in as_completed(futures):
                future.result()
        finally:
            stop_event.set()
