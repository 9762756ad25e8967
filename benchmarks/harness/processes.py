"""CPU lists, and the CPU time and memory of process trees as Linux reports it in /proc."""

import os
from dataclasses import dataclass
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


def parse_cpu_list(text):
    """Returns the CPU numbers of a list such as 0-3,8."""
    ranges = (part.split("-") for part in text.split(","))
    return [cpu for bounds in ranges for cpu in range(int(bounds[0]), int(bounds[-1]) + 1)]


def format_cpu_list(cpus):
    return ",".join(map(str, cpus))


def split_cpus(cpus, share):
    """Returns the first `share` of `cpus` and the rest. A single CPU is in both parts."""
    count = min(max(1, round(len(cpus) * share)), max(1, len(cpus) - 1))
    return cpus[:count], cpus[count:] or cpus


@dataclass(frozen=True)
class ProcessUsage:
    parent_pid: int
    own_seconds: float
    exited_children_seconds: float
    resident_bytes: int


class ProcessTable:
    """A snapshot of all processes."""

    def __init__(self):
        self._processes = {}
        for path in Path("/proc").glob("[0-9]*/stat"):
            try:
                fields = path.read_text().rpartition(")")[2].split()
            except (FileNotFoundError, ProcessLookupError):
                continue
            user, system, children_user, children_system = map(int, fields[11:15])
            self._processes[int(path.parent.name)] = ProcessUsage(
                int(fields[1]),
                (user + system) / TICKS_PER_SECOND,
                (children_user + children_system) / TICKS_PER_SECOND,
                int(fields[21]) * PAGE_BYTES,
            )

    def find_children(self, pid):
        return [child for child, times in self._processes.items() if times.parent_pid == pid]

    def list_tree_pids(self, pid):
        """Returns a process and its descendants."""
        return [pid, *(descendant for child in self.find_children(pid) for descendant in self.list_tree_pids(child))]

    def get_own_seconds(self, pid):
        return self._processes[pid].own_seconds if pid in self._processes else 0

    def sum_tree_seconds(self, pid):
        """Returns the CPU time of a process and its descendants, the exited ones included."""
        times = self._processes.get(pid)
        if times is None:
            return 0
        descendants = sum(map(self.sum_tree_seconds, self.find_children(pid)))
        return times.own_seconds + times.exited_children_seconds + descendants

    def sum_tree_resident_bytes(self, pid):
        own_bytes = self._processes[pid].resident_bytes if pid in self._processes else 0
        return own_bytes + sum(map(self.sum_tree_resident_bytes, self.find_children(pid)))
