"""Slow disks, packet loss and wrong clocks."""

import time
from collections.abc import Callable
from functools import partial

from ..host import Host
from .injector import Fault, Injector

SLOW_WRITE_NANOS_PER_BYTE = 200  # 5 MB/s
CLOCK_STEP = "clock step"
CLOCK_SKEW = "clock skew"
MAJORITY_CLOCK_STEP = "clock step of most nodes"


class EnvironmentFaults(Injector):
    """Faults that last for 4 to 12 s, and end no process."""

    def list_faults(self) -> list[Fault]:
        """Returns the faults of one round."""
        actions: list[Callable[[Host, float], None]] = [
            *[self._slow_disk, self._drop_packets] * 3,
            *[partial(self._shift_clocks, CLOCK_STEP)] * 2,
            partial(self._shift_clocks, CLOCK_SKEW),
            partial(self._shift_clocks, MAJORITY_CLOCK_STEP),
        ]
        return [partial(self._apply_action, action) for action in actions]

    def _apply_action(self, action: Callable[[Host, float], None]) -> None:
        action(self.choose_node(), self.rng.uniform(4, 12))

    def _slow_disk(self, node: Host, seconds: float) -> None:
        sync_millis = self.rng.choice([30, 100, 500])
        self.log_fault("slow disk", [node], sync_millis=sync_millis, seconds=seconds)
        node.preload.set_disk_delays(sync_millis, SLOW_WRITE_NANOS_PER_BYTE)
        time.sleep(seconds)
        node.preload.reset_disk_delays()

    def _drop_packets(self, node: Host, seconds: float) -> None:
        percent = self.rng.choice([2, 10, 30])
        self.log_fault("packet loss", [node], percent=percent, seconds=seconds)
        for host in self.cluster.hosts:
            host.network.start_packet_loss(node.network.address, percent)
        time.sleep(seconds)
        for host in self.cluster.hosts:
            host.network.stop_packet_loss()

    def _shift_clocks(self, name: str, target: Host, seconds: float) -> None:
        nodes = self.cluster.nodes
        offsets_by_name: dict[str, dict[Host, float]] = {
            CLOCK_STEP: {target: self.rng.choice([-3600, -45, 45, 3600])},
            CLOCK_SKEW: {node: self.rng.uniform(-1.5, 1.5) for node in nodes},
            MAJORITY_CLOCK_STEP: dict.fromkeys(self.rng.sample(nodes, len(nodes) * 3 // 4), -120),
        }
        offsets = offsets_by_name[name]
        self.log_fault(name, offsets, offset_seconds=list(offsets.values()), seconds=seconds)
        for node, offset_seconds in offsets.items():
            node.preload.set_clock_offset(offset_seconds)
        time.sleep(seconds)
        for node in offsets:
            node.preload.set_clock_offset(0)
