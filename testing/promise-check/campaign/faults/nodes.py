"""Power losses, erased disks, signals and partitions of nodes."""

import time
from functools import partial
from signal import SIGKILL, SIGTERM, Signals

from ..host import Host, cut_power
from ..large_state.workload import LARGE_TOP, WIDE_TOTALS, View
from ..processes import map_parallel, pause_processes
from .injector import Fault, Injector

READINESS_TIMEOUT_SECONDS = 40
RECOMPUTATION_TIMEOUT_SECONDS = 20
# A window of LARGE_TOP has just ended, and one of WIDE_TOTALS has 15 s of input to recover.
POWER_LOSS_PHASE_SECONDS = 15


class NodeFaults(Injector):
    """Faults that take nodes out of the cluster.

    They wait only for the limits of docs/guarantees.md, and never for clients to be served: a disk
    is erased once all nodes are ready, and other faults start once a majority can survive one more
    failed voter. A power loss of all nodes, and the fault during their recovery, do not even wait
    for that majority.
    """

    def list_faults(self) -> list[Fault]:
        """Returns the faults of one round."""
        partition: Fault = partial(self._partition_minority, blocks_input=True, blocks_output=True)
        return [
            partial(self._cut_all_power, WIDE_TOTALS),
            partial(self._cut_all_power, WIDE_TOTALS, interrupts_recomputation=True),
            partial(self._cut_all_power, LARGE_TOP, erases_disk=True),
            *[self._kill_node, self._pause_node] * 4,
            *[self._terminate_node, self._cut_node_power, self._erase_disk] * 3,
            *[self._cut_owner_power, partition] * 2,
            self._pause_owner,
            self._cut_pair_power,
            self._kill_pair,
            partial(self._partition_minority, blocks_input=True, blocks_output=False),
            partial(self._partition_minority, blocks_input=False, blocks_output=True),
            self._partition_pair,
        ]

    def choose_interval_seconds(self) -> float:
        """Returns less than a node needs to become ready, so that faults overlap."""
        return self.rng.uniform(0.5, 2.5)

    def _has_five_voters(self) -> bool:
        return len(self.cluster.nodes) >= 5

    def _list_peers(self, node: Host) -> list[Host]:
        return [peer for peer in self.cluster.nodes if peer is not node]

    def _choose_targets(self, waits_for_majority: bool = True) -> tuple[Host, Host]:
        """Returns a random node and a random peer."""
        if waits_for_majority:
            max_unready_count = 1 if self._has_five_voters() else 0
            self.cluster.wait_until_ready(READINESS_TIMEOUT_SECONDS, max_unready_count)
        node = self.choose_node()
        return node, self.rng.choice(self._list_peers(node))

    def _choose_neighbors(self) -> list[Host]:
        node, _ = self._choose_targets()
        return [node, self.cluster.nodes[(node.index + 1) % len(self.cluster.nodes)]]

    def _kill_node(self, waits_for_majority: bool = True) -> None:
        node, _ = self._choose_targets(waits_for_majority)
        self._restart_nodes("a node", [node], SIGKILL, self.rng.uniform(0, 2))

    def _kill_pair(self) -> None:
        self._restart_nodes("two nodes", self._choose_neighbors(), SIGKILL, self.rng.uniform(0, 2))

    def _terminate_node(self, waits_for_majority: bool = True) -> None:
        node, _ = self._choose_targets(waits_for_majority)
        self._restart_nodes("a node", [node], SIGTERM, self.rng.uniform(0, 1))

    def _restart_nodes(
        self, description: str, nodes: list[Host], signal: Signals, delay_seconds: float
    ) -> None:
        self.log_fault(f"{signal.name} of {description}", nodes, delay_seconds=delay_seconds)
        map_parallel(lambda node: node.restart(signal, delay_seconds), nodes)

    def _pause_node(self, waits_for_majority: bool = True) -> None:
        node, _ = self._choose_targets(waits_for_majority)
        seconds = self.rng.choice([0.15, 0.3, 0.6, 1.5, 5])
        self.log_fault("SIGSTOP of a node", [node], seconds=seconds)
        pause_processes([node.process.pid], seconds)

    def _cut_node_power(self) -> None:
        node, _ = self._choose_targets()
        self._cut_power("a node", [node])

    def _cut_pair_power(self) -> None:
        self._cut_power("two nodes", self._choose_neighbors())

    def _erase_disk(self) -> None:
        if self.cluster.wait_until_ready(READINESS_TIMEOUT_SECONDS):
            node, _ = self._choose_targets(waits_for_majority=False)
            self._cut_power("a node", [node], erased_node=node)

    def _cut_power(
        self, description: str, nodes: list[Host], erased_node: Host | None = None
    ) -> None:
        name = f"power loss of {description}"
        if erased_node:
            self.log_fault(f"{name}, with an erased disk", nodes, erased_host=erased_node.index)
        else:
            self.log_fault(name, nodes)
        cut_power(nodes, erased_node)

    def _cut_all_power(
        self, view: View, erases_disk: bool = False, interrupts_recomputation: bool = False
    ) -> None:
        """Cuts the power late in a window of `view`, and injects a fault into the recovery."""
        if time.monotonic() + WIDE_TOTALS.window_seconds > self.deadline:
            return
        if erases_disk and not self.cluster.wait_until_ready(READINESS_TIMEOUT_SECONDS):
            return
        node, _ = self._choose_targets(waits_for_majority=False)
        self._wait_until_after_phase(view, POWER_LOSS_PHASE_SECONDS)
        # Three voters resume only with all three disks.
        erased_node = node if erases_disk and self._has_five_voters() else None
        self._cut_power("all nodes", self.cluster.nodes, erased_node)
        if interrupts_recomputation:
            self._cut_recomputing_node_power()
        time.sleep(self.rng.uniform(1, 11))
        inject_fault = self.rng.choice([self._kill_node, self._terminate_node, self._pause_node])
        inject_fault(waits_for_majority=False)
        time.sleep(self.choose_interval_seconds() + self.rng.uniform(0, 5))

    def _cut_recomputing_node_power(self) -> None:
        deadline = time.monotonic() + RECOMPUTATION_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            if node := next(filter(self.monitor.has_recomputed, self.cluster.nodes), None):
                self._cut_power("a recomputing node", [node])
                return
            time.sleep(0.1)

    def _cut_owner_power(self) -> None:
        self._cut_power("the owner of a large result", [self._wait_for_large_result()])

    def _pause_owner(self) -> None:
        owner = self._wait_for_large_result()
        seconds = self.rng.uniform(0.3, 2)
        self.log_fault("SIGSTOP of the owner of a large result", [owner], seconds=seconds)
        pause_processes([owner.process.pid], seconds)

    def _wait_for_large_result(self) -> Host:
        """Returns the last known owner of LARGE_TOP, or the leader, just after a window's end."""
        self._choose_targets()
        self._wait_until_after_phase(LARGE_TOP, 0)
        return self.monitor.large_result_owner or self.monitor.leader

    def _wait_until_after_phase(self, view: View, phase_seconds: float) -> None:
        delay_seconds = self.rng.uniform(0.05, 0.45)
        self.monitor.wait_for_phase(view.window_seconds, phase_seconds + delay_seconds)

    def _partition_minority(self, blocks_input: bool, blocks_output: bool) -> None:
        node, _ = self._choose_targets()
        minority = [node]
        if self._has_five_voters():
            minority += self.rng.sample(self._list_peers(node), self.rng.randrange(3))
        others = [host for host in self.cluster.hosts if host not in minority]
        blocked_senders = dict.fromkeys(minority if blocks_input else [], others)
        blocked_senders |= dict.fromkeys(others if blocks_output else [], minority)
        name = "partition" if blocks_input and blocks_output else "partition, one-way"
        self._partition_hosts(name, minority, blocked_senders)

    def _partition_pair(self) -> None:
        node, peer = self._choose_targets()
        blocked_senders = {node: [peer], peer: [node]}
        self._partition_hosts("partition between two nodes", [node, peer], blocked_senders)

    def _partition_hosts(
        self, name: str, nodes: list[Host], blocked_senders: dict[Host, list[Host]]
    ) -> None:
        """Makes each key of `blocked_senders` drop the packets of its value, for 2 to 6 s."""
        seconds = self.rng.uniform(2, 6)
        receivers = [receiver.index for receiver in blocked_senders]
        self.log_fault(name, nodes, seconds=seconds, receivers=receivers)
        for receiver, senders in blocked_senders.items():
            receiver.network.block_senders([sender.network.address for sender in senders])
        time.sleep(seconds)
        for receiver in blocked_senders:
            receiver.network.unblock_senders()
