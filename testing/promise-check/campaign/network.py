"""One network namespace per host, joined by a bridge in the campaign's own namespace."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .processes import run_command

SUBNET_PREFIX = "10.77.0"
FIRST_HOST_NUMBER = 10
MTU = 9000
FILTER_TABLE = """table ip faults {
  chain partition { type filter hook input priority 0; }
  chain loss { type filter hook input priority 0; }
}
"""


def create_bridge() -> None:
    """Creates the bridge. Its MAC address is fixed, or it would change with its ports."""
    commands = f"""link set lo up
        link add br0 address 02:77:00:00:00:01 type bridge
        address add {SUBNET_PREFIX}.1/24 dev br0
        link set br0 mtu {MTU} up"""
    run_command("ip", "-batch", "-", stdin_text=commands)


class HostNetwork:
    """The network namespace of one host, which exists inside a `with` block."""

    def __init__(self, host_index: int) -> None:
        self.address = f"{SUBNET_PREFIX}.{FIRST_HOST_NUMBER + host_index}"
        self.namespace_file = Path(f"/run/netns/promise-check-{os.getpid()}-{host_index}")
        self.command_prefix = ("nsenter", f"--net={self.namespace_file}")
        self._port = f"port{host_index}"

    def __enter__(self) -> "HostNetwork":
        run_command("ip", "netns", "add", self.namespace_file.name)
        return self

    def __exit__(self, *_: object) -> None:
        run_command("ip", "netns", "delete", self.namespace_file.name)

    def connect(self) -> None:
        """Gives the namespace an interface on the bridge, and an empty packet filter."""
        namespace = self.namespace_file.name
        bridge_commands = f"""link add {self._port} type veth peer name eth0 netns {namespace}
            link set {self._port} master br0 mtu {MTU} up"""
        run_command("ip", "-batch", "-", stdin_text=bridge_commands)
        host_commands = f"""address add {self.address}/24 dev eth0
            link set eth0 mtu {MTU} up
            link set lo up"""
        run_command(*self.command_prefix, "ip", "-batch", "-", stdin_text=host_commands)
        self._run_nft(FILTER_TABLE)

    @contextmanager
    def disconnect(self) -> Iterator[None]:
        """Removes the host from the bridge, so that peers do not see its connections close."""
        run_command("ip", "link", "set", self._port, "nomaster")
        yield
        run_command("ip", "link", "set", self._port, "master", "br0")

    def block_senders(self, addresses: list[str]) -> None:
        """Drops every incoming packet from `addresses`."""
        self._run_nft(f"add rule ip faults partition ip saddr {{ {', '.join(addresses)} }} drop")

    def unblock_senders(self) -> None:
        """Undoes `block_senders`."""
        self._run_nft("flush chain ip faults partition")

    def start_packet_loss(self, lossy_address: str, percent: int) -> None:
        """Drops `percent` of the incoming packets that are from or to `lossy_address`."""
        match = "iifname eth0" if lossy_address == self.address else f"ip saddr {lossy_address}"
        self._run_nft(f"add rule ip faults loss {match} numgen random mod 100 < {percent} drop")

    def stop_packet_loss(self) -> None:
        """Undoes `start_packet_loss`."""
        self._run_nft("flush chain ip faults loss")

    def _run_nft(self, script: str) -> None:
        run_command(*self.command_prefix, "nft", "--file", "-", stdin_text=script + "\n")
