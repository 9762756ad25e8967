"""Faults of workers, resident executors and the launcher."""

from functools import partial
from signal import SIGKILL, SIGSTOP, SIGTERM, Signals

from ..host import Host, cut_power
from ..processes import pause_processes, send_signal
from .injector import Fault, Injector


class WorkerFaults(Injector):
    """Kills, terminates and pauses the processes that hold no authoritative state."""

    def list_faults(self) -> list[Fault]:
        """Returns the faults of one round."""
        actions = [*[self._signal_workers] * 2, self._signal_executors, self._signal_launcher]
        signals = (SIGKILL, SIGTERM, SIGSTOP)
        return [
            *(partial(action, signal) for action in actions for signal in signals),
            self._cut_launcher_power,
        ]

    def _signal_workers(self, signal: Signals) -> None:
        launcher = self.cluster.launcher
        if pids := launcher.list_child_pids():
            chosen_pids = self.rng.sample(pids, self.rng.randint(1, len(pids)))
            self._signal_processes("workers", launcher, chosen_pids, signal)

    def _signal_executors(self, signal: Signals) -> None:
        node = self.rng.choice(self.cluster.nodes)
        if (pids := node.list_child_pids()) and node.is_expected_running:
            self._signal_processes("a resident executor", node, pids, signal)

    def _signal_launcher(self, signal: Signals) -> None:
        launcher = self.cluster.launcher
        if signal == SIGSTOP:
            self._signal_processes("the launcher", launcher, [launcher.process.pid], signal)
        else:
            self.log_fault(f"{signal.name} of the launcher", [launcher])
            launcher.restart(signal, delay_seconds=self.rng.uniform(0, 1))

    def _cut_launcher_power(self) -> None:
        self.log_fault("power loss of the worker host", [self.cluster.launcher])
        cut_power([self.cluster.launcher])

    def _signal_processes(self, role: str, host: Host, pids: list[int], signal: Signals) -> None:
        self.log_fault(f"{signal.name} of {role}", [host], process_count=len(pids))
        if signal == SIGSTOP:
            pause_processes(pids, self.rng.uniform(0.2, 5))
        else:
            send_signal(pids, signal)
