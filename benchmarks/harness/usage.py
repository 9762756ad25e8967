"""Records how one machine spends its time during a run, for benchmarks/usage-report."""

import gzip
import json
import os
import re
import time
from collections import Counter
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from .threads import run_in_background

CPU_INTERVAL_SECONDS = 0.01
COUNTER_INTERVAL_SECONDS = 2

# The first columns of /proc/stat, in clock ticks.
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
DISK_BUSY_MILLIS_COLUMN = 12


@contextmanager
def record_usage(path, role):
    """Samples this machine while the block runs, and then writes the samples to `path`."""
    samples = {"role": role, "cpu_count": os.cpu_count(), "cpu": [], "counters": []}
    thread_times = _ThreadTimes()

    def take_samples(interval_seconds, output, read_sample, has_ended):
        while not has_ended.wait(interval_seconds):
            output.append({"time": time.time(), **read_sample()})

    def read_counters():
        return {**_read_device_counters(), **thread_times.read_totals()}

    samplers = [
        partial(take_samples, CPU_INTERVAL_SECONDS, samples["cpu"], _read_cpu_ticks),
        partial(take_samples, COUNTER_INTERVAL_SECONDS, samples["counters"], read_counters),
    ]
    try:
        with run_in_background(samplers):
            yield
    finally:
        path.write_bytes(gzip.compress(json.dumps(samples).encode()))


def read_usage(path):
    return json.loads(gzip.decompress(path.read_bytes()))


def _read_cpu_ticks():
    lines = [line.split()[1:] for line in Path("/proc/stat").read_text().splitlines() if line.startswith("cpu")]
    return {
        "ticks": [int(ticks) for ticks in lines[0][: len(CPU_STATES)]],
        "steal_ticks_by_cpu": [int(line[CPU_STATES.index("steal")]) for line in lines[1:]],
    }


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
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                self._read_process(process)
        running, runnable = Counter(), Counter()
        for name, running_nanos, runnable_nanos in self._times_by_thread.values():
            running[name] += running_nanos / 1e9
            runnable[name] += runnable_nanos / 1e9
        return {"running_seconds": running, "runnable_seconds": runnable}

    def _read_process(self, process):
        command = (process / "cmdline").read_bytes()
        if not command:
            process_name = "kernel"
        elif b"dev.spillway.worker" in command:
            process_name = "executor"
        else:
            process_name = (process / "comm").read_text().strip()
        for thread in (process / "task").iterdir():
            # Threads of one pool differ only in their numbers.
            thread_name = re.sub(r"[-#/ ]+\d.*", "", (thread / "comm").read_text().strip())
            running_nanos, runnable_nanos, _ = map(int, (thread / "schedstat").read_text().split())
            self._times_by_thread[thread.name] = (f"{process_name}/{thread_name}", running_nanos, runnable_nanos)
