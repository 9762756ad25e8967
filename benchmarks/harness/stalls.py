"""Imitates the steal time of virtual machines by stopping each machine's processes for random intervals."""

import random
import time
from contextlib import suppress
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
        # This fits that run's counts of stalls above 20, 50 and 100 ms: the mean is 8 ms at a share of 56%.
        mean_stall_seconds = 0.002 + 0.011 * self.stall_share
        mean_run_seconds = mean_stall_seconds * (1 - self.stall_share) / self.stall_share
        pids, refresh_time = [], 0
        while not has_ended.wait(generator.expovariate(1 / mean_run_seconds)):
            if time.monotonic() > refresh_time:
                pids, refresh_time = self.list_pids(), time.monotonic() + REFRESH_INTERVAL_SECONDS
            seconds = min(MAX_STALL_SECONDS, generator.expovariate(1 / mean_stall_seconds))
            pause_processes(pids, seconds)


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


def _list_child_pids(pid):
    pids = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            pids += map(int, path.read_text().split())
    return pids
