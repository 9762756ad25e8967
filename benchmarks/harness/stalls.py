"""Imitates the steal time of virtual machines, by stopping their processes or occupying their CPUs for random intervals."""

import multiprocessing
import os
import random
import time
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Callable

from .faults import pause_processes
from .threads import run_in_background

# The steal time of the nodes and worker hosts in one run on separate machines.
NODE_STALL_SHARES = (0.56, 0.26, 0.17, 0.11, 0.11, 0.10, 0.08, 0.06)
WORKER_HOST_STALL_SHARES = (0.24, 0.14, 0.10, 0.08, 0.06, 0.04)
MAX_STALL_SECONDS = 0.2
REFRESH_INTERVAL_SECONDS = 0.5


@dataclass(frozen=True)
class StalledMachine:
    label: str
    stall_share: float
    list_pids: Callable[[], list]

    def stall_repeatedly(self, generator, has_ended):
        pids, refresh_time = [], 0
        for run_seconds, stall_seconds in draw_stalls(self.stall_share, generator):
            if has_ended.wait(run_seconds):
                return
            if time.monotonic() > refresh_time:
                pids, refresh_time = self.list_pids(), time.monotonic() + REFRESH_INTERVAL_SECONDS
            pause_processes(pids, stall_seconds)


def draw_stalls(stall_share, generator):
    """Yields the seconds until each stall, and its length."""
    # This fits that run's counts of stalls above 20, 50 and 100 ms: the mean is 8 ms at a share of 56%.
    mean_stall_seconds = 0.002 + 0.011 * stall_share
    mean_run_seconds = mean_stall_seconds * (1 - stall_share) / stall_share
    while True:
        run_seconds = generator.expovariate(1 / mean_run_seconds)
        yield run_seconds, min(MAX_STALL_SECONDS, generator.expovariate(1 / mean_stall_seconds))


def list_machines(cluster, seed):
    """Gives each node a share, in an order that the seed selects, and divides the workers among hosts."""
    shares = [NODE_STALL_SHARES[index % len(NODE_STALL_SHARES)] for index in range(cluster.node_count)]
    random.Random(seed).shuffle(shares)

    def list_node_pids(index):
        return [pid for parent in cluster.list_node_pids(index) for pid in (parent, *_list_child_pids(parent))]

    def list_host_pids(index):
        pids = (pid for parent in cluster.list_launcher_pids() for pid in _list_child_pids(parent))
        return [pid for pid in pids if pid % len(WORKER_HOST_STALL_SHARES) == index]

    nodes = [
        StalledMachine(f"node {index}", share, partial(list_node_pids, index))
        for index, share in enumerate(shares)
    ]
    hosts = [
        StalledMachine(f"worker host {index}", share, partial(list_host_pids, index))
        for index, share in enumerate(WORKER_HOST_STALL_SHARES)
    ]
    return nodes + hosts


def format_machines(machines):
    return "Injected stalls: " + ", ".join(f"{machine.label} {machine.stall_share:.0%}" for machine in machines)


def inject_stalls(machines, seed):
    """Returns a context manager that stalls the machines while its block runs."""
    return run_in_background(
        partial(machine.stall_repeatedly, random.Random(f"{seed} {machine.label}")) for machine in machines
    )


@contextmanager
def steal_cpu_time(stall_share, start_time, end_time, seed):
    """Takes all CPUs for `stall_share` of the time between two epoch seconds, also from the kernel's threads. Needs root."""
    context = multiprocessing.get_context("spawn")
    processes = [
        context.Process(target=_occupy_cpu, args=(cpu, stall_share, start_time, end_time, seed), daemon=True)
        for cpu in (os.sched_getaffinity(0) if stall_share else ())
    ]
    for process in processes:
        process.start()
    yield
    for process in processes:
        process.join()
        if process.exitcode:
            raise RuntimeError(f"the process that imitates steal time exited with code {process.exitcode}")


def _occupy_cpu(cpu, stall_share, start_time, end_time, seed):
    """All CPUs stall together, because the scheduler would otherwise move the threads, which it cannot under steal time."""
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    stall_end_time = start_time
    for run_seconds, stall_seconds in draw_stalls(stall_share, random.Random(seed)):
        time.sleep(max(0, stall_end_time + run_seconds - time.time()))
        stall_end_time += run_seconds + stall_seconds
        if stall_end_time > end_time:
            return
        while time.time() < stall_end_time:
            pass


def _list_child_pids(pid):
    pids = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            pids += map(int, path.read_text().split())
    return pids
