"""Records how one machine spends its time during a run, for benchmarks/usage-report."""

import gzip
import json
import os
import re
import time
from collections import Counter
from contextlib import contextmanager, suppress
from itertools import accumulate
from pathlib import Path

from .threads import run_in_background

CPU_INTERVAL_SECONDS = 0.01
COUNTER_INTERVAL_SECONDS = 2

# The first columns of /proc/stat, in clock ticks.
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
MAX_CPU_LINES_BYTES = 64 << 10
DISK_BUSY_MILLIS_COLUMN = 12


@contextmanager
def record_usage(path, role):
    """Samples this machine while the block runs, and then writes the samples to `path`."""
    samples = {"role": role, "cpu_count": os.cpu_count(), "counters": []}
    thread_times = _ThreadTimes()
    cpu_texts = []

    def sample_cpus(has_ended):
        # Opening and parsing the file 100 times a second would take 5% of a core.
        with open("/proc/stat", "rb", buffering=0) as file:
            while not has_ended.wait(CPU_INTERVAL_SECONDS):
                text = os.pread(file.fileno(), MAX_CPU_LINES_BYTES, 0)
                cpu_texts.append((time.time(), text.partition(b"\nintr")[0]))

    def sample_counters(has_ended):
        while not has_ended.wait(COUNTER_INTERVAL_SECONDS):
            samples["counters"].append({"time": time.time(), **_read_device_counters(), **thread_times.read_totals()})

    try:
        with run_in_background([sample_cpus, sample_counters]):
            yield
    finally:
        # The differences within a column compress seven times as well as the samples.
        columns = zip(*([round(seconds * 1000), *_parse_cpu_ticks(text)] for seconds, text in cpu_texts))
        samples["cpu_differences"] = [[last - first for first, last in zip((0, *column), column)] for column in columns]
        path.write_bytes(gzip.compress(json.dumps(samples, separators=(",", ":")).encode()))


def read_usage(path):
    samples = json.loads(gzip.decompress(path.read_bytes()))
    samples["cpu"] = samples.get("cpu") or [
        {"time": millis / 1000, "ticks": ticks[: len(CPU_STATES)], "steal_ticks_by_cpu": ticks[len(CPU_STATES) :]}
        for millis, *ticks in zip(*map(accumulate, samples.pop("cpu_differences")))
    ]
    return samples


def _parse_cpu_ticks(text):
    """Returns the machine's ticks in each state, and then each CPU's steal ticks."""
    lines = [line.split()[1:] for line in text.splitlines()]
    return [*map(int, lines[0][: len(CPU_STATES)]), *(int(line[CPU_STATES.index("steal")]) for line in lines[1:])]


def _read_device_counters():
    """Returns the counters of each disk and network interface."""
    disks = (line.split() for line in Path("/proc/diskstats").read_text().splitlines())
    interfaces = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return {
        "disk_busy_millis": {fields[2]: int(fields[DISK_BUSY_MILLIS_COLUMN]) for fields in disks},
        "sent_bytes": {fields[0]: int(fields[9]) for fields in interfaces if fields[0] != "lo"},
    }


class _ThreadTimes:
    """Sums the scheduler's times by process and thread name, with the last values of exited threads."""

    def __init__(self):
        self._times_by_thread = {}

    def read_totals(self):
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                self._read_process(pid)
        running, runnable = Counter(), Counter()
        for name, running_nanos, runnable_nanos in self._times_by_thread.values():
            running[name] += running_nanos
            runnable[name] += runnable_nanos
        return {
            key: {name: round(nanos / 1e9, 2) for name, nanos in totals.items()}
            for key, totals in (("running_seconds", running), ("runnable_seconds", runnable))
        }

    def _read_process(self, pid):
        """Reads the names of only those threads that have run since the last call."""
        process_name = None
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            directory = f"/proc/{pid}/task/{thread_id}"
            times = tuple(map(int, _read_file(f"{directory}/schedstat").split()[:2]))
            if self._times_by_thread.get(thread_id, ())[1:] != times:
                process_name = process_name or _read_process_name(pid)
                # Threads of one pool differ only in their numbers.
                thread_name = re.sub(r"[-#/ ]+\d.*", "", _read_file(f"{directory}/comm").strip())
                self._times_by_thread[thread_id] = (f"{process_name}/{thread_name}", *times)


def _read_process_name(pid):
    command = _read_file(f"/proc/{pid}/cmdline")
    if not command:
        return "kernel"
    return "executor" if "dev.spillway.worker" in command else _read_file(f"/proc/{pid}/comm").strip()


def _read_file(path):
    with open(path, "rb", buffering=0) as file:
        return file.read().decode(errors="replace")
