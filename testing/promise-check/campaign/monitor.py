"""Samples the nodes' status and metrics, at which the faults are aimed."""

import json
import re
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime

from .cluster import Cluster
from .host import Host
from .json_log import JsonLog, JsonObject
from .large_state.workload import LARGE_TOP
from .processes import map_parallel

SAMPLE_INTERVAL_SECONDS = 1
COLLAPSE_TIMEOUT_SECONDS = 60
RECOMPUTED_RECORDS = "spillway_merge_recomputed_records_total"
# No API names the owner of a result. The node that commits one logs this, if it is late.
LARGE_RESULT_MESSAGE = f"Late window: {LARGE_TOP.name} ending".encode()
COUNTER_PATTERN = re.compile(
    r"^(spillway_merge_(?:hedge|recomputed|speculative|suspen)\w+_total\S*) (\S+)", re.MULTILINE
)


class Monitor:
    """The last known state of a cluster."""

    def __init__(self, cluster: Cluster) -> None:
        self.leader = cluster.nodes[0]
        self.large_result_owner: Host | None = None
        self._cluster = cluster
        self._large_result_counts: Counter[Host] = Counter()
        self._status_log = JsonLog(cluster.event_log.path.with_name("status.ndjson"))
        self._clock_offset_seconds = 0.0
        self._worker_counts = [0]
        self._counters_by_pid: dict[int, dict[str, int]] = {}

    def sample_until(self, stop_event: threading.Event) -> None:
        """Updates the state once a second, and restarts processes that exited by themselves."""
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            for host in self._cluster.hosts:
                host.restart_after_unexpected_exit()
            samples = map_parallel(self._sample_node, self._cluster.nodes)
            serving_samples = (sample for sample in samples if sample[0].get("serving"))
            status, sample_time = next(serving_samples, ({}, 0.0))
            self._status_log.append(status=status)
            if status.get("sequencer_leader") is not None:
                self.leader = self._cluster.nodes[status["sequencer_leader"]]
                cluster_time = datetime.fromisoformat(status["time"]).timestamp()
                self._clock_offset_seconds = cluster_time - sample_time
                self._worker_counts.append(status["worker_count"])

    def wait_for_phase(self, window_seconds: float, phase_seconds: float) -> None:
        """Sleeps until the cluster's time is `phase_seconds` past the start of a window."""
        time.sleep((phase_seconds - time.time() - self._clock_offset_seconds) % window_seconds)

    def has_recomputed(self, node: Host) -> bool:
        """Returns whether the current process of `node` has aggregated records from replicas."""
        return self._counters_by_pid.get(node.process.pid, {}).get(RECOMPUTED_RECORDS, 0) > 0

    def sum_counters(self) -> Counter[str]:
        """Returns lower bounds, which lack what each process counted after its last sample."""
        return sum(map(Counter, self._counters_by_pid.values()), Counter())

    def check_reshaping(self) -> list[str]:
        """Returns violations unless the load used workers, and all of them exit after it."""
        if not any(self._worker_counts):
            return ["no status sample had a worker"]
        deadline = time.monotonic() + COLLAPSE_TIMEOUT_SECONDS
        while worker_count := self._worker_counts[-1]:
            if time.monotonic() > deadline:
                return [f"{worker_count} workers {COLLAPSE_TIMEOUT_SECONDS} s after the load"]
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        return []

    def _update_large_result_owner(self, node: Host) -> None:
        result_count = node.log_file.read_bytes().count(LARGE_RESULT_MESSAGE)
        if result_count > self._large_result_counts[node]:
            self._large_result_counts[node] = result_count
            self.large_result_owner = node

    def _sample_node(self, node: Host) -> tuple[JsonObject, float]:
        """Stores the counters of `node`. Returns its status, or {}, and the time of that."""
        self._update_large_result_owner(node)
        pid = node.process.pid
        if counters := COUNTER_PATTERN.findall(node.fetch_body("/metrics") or ""):
            self._counters_by_pid[pid] = {name: int(float(value)) for name, value in counters}
        return json.loads(node.fetch_body("/v1/status") or "{}"), time.time()


@contextmanager
def start_monitor(cluster: Cluster) -> Iterator[Monitor]:
    """Yields a monitor that samples in the background. Its exception is raised on exit."""
    monitor = Monitor(cluster)
    stop_event = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        sampling = pool.submit(monitor.sample_until, stop_event)
        try:
            yield monitor
        finally:
            stop_event.set()
        sampling.result()
