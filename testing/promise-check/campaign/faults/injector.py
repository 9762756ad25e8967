"""The base class of the three sequences of faults."""

import random
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from ..cluster import Cluster
from ..host import Host
from ..monitor import Monitor

LEADER_PROBABILITY = 0.4

Fault = Callable[[], None]


@dataclass
class Injector(ABC):
    """Injects one fault at a time, until the monotonic time `deadline`."""

    cluster: Cluster
    monitor: Monitor
    rng: random.Random
    deadline: float

    @abstractmethod
    def list_faults(self) -> list[Fault]:
        """Returns the faults of one round. Each call injects a fault and ends it."""

    def choose_interval_seconds(self) -> float:
        """Returns the time between the end of a fault and the next one."""
        return self.rng.uniform(3, 9)

    def inject_rounds(self, stop_event: threading.Event) -> None:
        """Repeats the faults, each round in a new order, until the deadline or `stop_event`."""
        faults = self.list_faults()
        while True:
            for inject_fault in self.rng.sample(faults, len(faults)):
                if time.monotonic() > self.deadline or stop_event.is_set():
                    return
                inject_fault()
                stop_event.wait(self.choose_interval_seconds())

    def choose_node(self) -> Host:
        """Returns a random node, with a bias to the leader."""
        if self.rng.random() < LEADER_PROBABILITY:
            return self.monitor.leader
        return self.rng.choice(self.cluster.nodes)

    def log_fault(self, name: str, hosts: Iterable[Host], **parameters: object) -> None:
        """Records a fault that starts now."""
        self.cluster.event_log.append(
            kind="fault",
            name=name,
            hosts=[host.index for host in hosts],
            leader=self.monitor.leader.index,
            **parameters,
        )
