"""A timeline of process faults, each of which starts just before a window ends."""

import argparse
import math
import os
import random
import signal
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass

from .processes import ProcessTable

LEAD_SECONDS = 0.07
CPU_PERIOD_SECONDS = 0.1
POLL_SECONDS = 0.1
RESTART_TIMEOUT_SECONDS = 180

# A fault's function is called this early, to find its processes.
PREPARATION_SECONDS = 0.4

# A zone is resolved earlier, because a machine that is late would outlive its zone.
ZONE_PREPARATION_SECONDS = 1.4

# The default value of each kind, or None if it takes no value.
NODE_FAULTS = {"stall": 5, "half-cpu": 15, "kill": None, "terminate": None, "kill-zone": None}
CLUSTER_FAULTS = {"kill-workers": 1, "kill-nodes": None, "rolling-restart": None}
HELP = """at the first window end after SECOND of the run; repeatable, or separated by commas.
FAULT is stall:NODE[:SECONDS] (default: 5), half-cpu:NODE[:SECONDS] (default: 15), kill:NODE,
terminate:NODE, kill-zone:NODE, kill-workers[:SHARE], kill-nodes or rolling-restart. NODE is leader, follower or an
index; each fault picks another follower"""

_pause_lock = threading.Lock()
_pause_counts = Counter()


@dataclass(frozen=True)
class Fault:
    """`node` is `leader`, `follower`, an index, or empty. `label` is the text after the second."""

    second: float
    label: str
    kind: str
    node: str
    value: float

    def compute_epoch_seconds(self, start_epoch_seconds):
        return math.ceil(start_epoch_seconds + self.second + LEAD_SECONDS) - LEAD_SECONDS


def add_fault_option(parser):
    parser.add_argument(
        "--fault", type=_parse_faults, action="extend", default=[], metavar="SECOND:FAULT", help=HELP
    )


def add_zone_option(parser):
    description = "assigns the nodes, and the workers' hosts, to N zones in turn"
    parser.add_argument("--zones", type=int, default=0, metavar="N", help=description)


def check_zone_faults(parser, options):
    if options.zones < 1 and any(fault.kind == "kill-zone" for fault in options.fault):
        parser.error("the fault kill-zone needs --zones")


def create_fault_arguments(faults):
    """Returns the arguments with which `spillway load` reports the time before the first fault separately."""
    return ["--fault-second", min(fault.second for fault in faults)] if faults else []


def _parse_faults(text):
    return [_parse_fault(part) for part in text.split(",")]


def _parse_fault(text):
    second, _, label = text.partition(":")
    kind, *values = label.split(":")
    defaults = NODE_FAULTS | CLUSTER_FAULTS
    node = values.pop(0) if kind in NODE_FAULTS and values else ""
    is_node_valid = kind not in NODE_FAULTS or node in ("leader", "follower") or node.isdigit()
    if kind in defaults and is_node_valid and len(values) <= (defaults[kind] is not None):
        with suppress(ValueError):
            fault = Fault(float(second), label, kind, node, float(values[0] if values else defaults[kind] or 0))
            if fault.second >= 0 and 0 <= fault.value <= (1 if kind == "kill-workers" else math.inf):
                return fault
    raise argparse.ArgumentTypeError(f"invalid fault '{text}'; --help gives the syntax")


def sleep_until(epoch_seconds):
    time.sleep(max(0, epoch_seconds - time.time()))


def schedule_faults(faults, cluster, start_epoch_seconds):
    """Returns pairs of a Unix time and a function that injects a fault into `cluster`.

    The functions signal only the processes that `cluster` lists, which are those of this machine.
    """
    injections = []
    for number, fault in enumerate(faults):
        epoch_seconds = fault.compute_epoch_seconds(start_epoch_seconds)
        injection = _Injection(fault, number, cluster, epoch_seconds)
        preparation_seconds = ZONE_PREPARATION_SECONDS if fault.kind == "kill-zone" else PREPARATION_SECONDS
        injections.append((epoch_seconds - preparation_seconds, injection.run))
    return injections


@dataclass
class _Injection:
    fault: Fault
    number: int
    cluster: object
    epoch_seconds: float

    def run(self):
        if self.fault.kind == "rolling-restart":
            self._restart_nodes()
            return
        if self.fault.kind == "kill-zone":
            self._kill_zone()
            return
        pids = self._list_pids()
        if not pids:
            return
        sleep_until(self.epoch_seconds)
        if self.fault.kind == "stall":
            pause_processes(pids, self.fault.value)
        elif self.fault.kind == "half-cpu":
            for period in range(round(self.fault.value / CPU_PERIOD_SECONDS)):
                sleep_until(self.epoch_seconds + period * CPU_PERIOD_SECONDS)
                pause_processes(pids, CPU_PERIOD_SECONDS / 2)
        else:
            _send_signal(pids, signal.SIGTERM if self.fault.kind == "terminate" else signal.SIGKILL)

    def _list_pids(self):
        if self.fault.kind == "kill-workers":
            pids = self.cluster.list_worker_pids()
            subject = f"{len(pids)} workers"
            pids = random.sample(pids, round(self.fault.value * len(pids)))
        else:
            indexes = range(self.cluster.node_count) if self.fault.kind == "kill-nodes" else [self._resolve_node()]
            pids = [pid for index in indexes for pid in self.cluster.list_node_pids(index)]
            subject = "node " + ", ".join(map(str, indexes))
        if self.fault.kind == "half-cpu":
            pids += [child for pid in pids for child in ProcessTable().find_children(pid)]
        if pids:
            print(f"fault at {self.epoch_seconds:.2f}: {self.fault.label} of {subject}", file=sys.stderr)
        return pids

    def _resolve_node(self):
        if self.fault.node.isdigit():
            return int(self.fault.node)
        leader = self.cluster.get_leader(self.number)
        if self.fault.node == "leader":
            return leader
        return (leader + 1 + self.number % (self.cluster.node_count - 1)) % self.cluster.node_count

    def _kill_zone(self):
        zone_index = self._resolve_node() % self.cluster.zone_count
        sleep_until(self.epoch_seconds - PREPARATION_SECONDS)
        pids = self.cluster.disable_zone(zone_index)
        sleep_until(self.epoch_seconds)
        _send_signal(pids, signal.SIGKILL)
        if pids:
            print(f"fault at {time.time():.2f}: {self.fault.label} of zone-{zone_index}", file=sys.stderr)

    def _restart_nodes(self):
        """Terminates each node once the previous one is ready again."""
        sleep_until(self.epoch_seconds)
        for index in range(self.cluster.node_count):
            restart_node(self.cluster, index)
            sleep_until(math.ceil(time.time() + 1) - LEAD_SECONDS)
        print(f"the rolling restart took {time.time() - self.epoch_seconds:.0f} s", file=sys.stderr)


def restart_node(cluster, index):
    """Terminates a node, and waits until it is ready again."""
    _send_signal(cluster.list_node_pids(index), signal.SIGTERM)
    for is_ready in (False, True):
        deadline = time.monotonic() + RESTART_TIMEOUT_SECONDS
        while cluster.is_ready(index) != is_ready:
            if time.monotonic() > deadline:
                raise SystemExit(f"node {index} did not restart in {RESTART_TIMEOUT_SECONDS} s")
            time.sleep(POLL_SECONDS)


def pause_processes(pids, seconds):
    """Stops the processes for `seconds`. One with overlapping pauses continues after the last."""
    with _pause_lock:
        _pause_counts.update(pids)
        _send_signal(pids, signal.SIGSTOP)
    try:
        time.sleep(seconds)
    finally:
        with _pause_lock:
            _pause_counts.subtract(pids)
            _send_signal([pid for pid in pids if _pause_counts[pid] == 0], signal.SIGCONT)


def _send_signal(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)
