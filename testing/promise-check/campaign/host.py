"""A simulated machine that runs a node or the launcher."""

import os
import signal
import subprocess
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from .disk import LoopDisk
from .json_log import JsonLog
from .network import HostNetwork
from .preload import PreloadControl
from .processes import map_parallel, send_signal
from .protocols import CONNECTION_ERRORS, send_request

EXIT_TIMEOUT_SECONDS = 20
UNMOUNT_TIMEOUT_SECONDS = 15
FETCH_TIMEOUT_SECONDS = 0.7
POWER_OFF_SECONDS = 1


@dataclass(eq=False)
class Host:
    """A main process and its descendants, with their own network, wall clock and optional disk."""

    index: int
    command: list[str]
    environment: dict[str, str]
    network: HostNetwork
    preload: PreloadControl
    disk: LoopDisk | None
    log_file: Path
    event_log: JsonLog
    is_expected_running: bool = field(default=False, init=False)
    process: subprocess.Popen[bytes] = field(init=False)
    _session_ids: set[int] = field(default_factory=set, init=False)

    def start(self) -> None:
        """Starts the main process."""
        with self.log_file.open("a") as log:
            self.process = subprocess.Popen(
                [*self.network.command_prefix, *self.command],
                env=os.environ | self.environment | self.preload.environment,
                cwd=self.log_file.parent,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._session_ids.add(self.process.pid)
        self.is_expected_running = True

    def restart(self, signal_number: int, delay_seconds: float) -> None:
        """Signals the main process, and starts another `delay_seconds` after its exit."""
        self.is_expected_running = False
        self.process.send_signal(signal_number)
        try:
            self.process.wait(EXIT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            self._log_violation(f"no exit {EXIT_TIMEOUT_SECONDS} s after signal {signal_number}")
            self.process.kill()
            self.process.wait()
        time.sleep(delay_seconds)
        self.start()

    def restart_after_unexpected_exit(self) -> None:
        """Logs a violation and starts the main process again, if it has exited without a fault."""
        process = self.process
        if process.poll() is not None and self.is_expected_running and self.process is process:
            self._log_violation(f"unexpected exit with code {process.returncode}")
            self.start()

    def cycle_power(self, erases_disk: bool) -> None:
        """Ends all processes without notice to peers, drops unsynced writes, and starts again."""
        send_signal(self._list_pids(), signal.SIGSTOP)
        with self.network.disconnect():
            if self.disk:
                self._remount_without_flush(self.disk, erases_disk)
            else:
                self.shut_down()
            self.process.wait()
            time.sleep(POWER_OFF_SECONDS)
        self.start()

    def shut_down(self) -> None:
        """Kills all processes, and unmounts the disk."""
        deadline = time.monotonic() + UNMOUNT_TIMEOUT_SECONDS
        while True:
            send_signal(self._list_pids(), signal.SIGKILL)
            if not self.disk or self.disk.try_unmount():
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"cannot unmount {self.disk.mount_point}")
            time.sleep(0.05)

    def list_child_pids(self) -> list[int]:
        """Returns the resident executors of a node, or the workers of the launcher."""
        return [pid for pid in self._list_pids() if pid != self.process.pid]

    def fetch_body(self, path: str) -> str | None:
        """Returns the body of a GET request, or None unless its status is 200."""
        try:
            with send_request(self.network.address, path, FETCH_TIMEOUT_SECONDS) as response:
                return response.read().decode() if response.status == 200 else None
        except CONNECTION_ERRORS:
            return None

    def _list_pids(self) -> list[int]:
        """Includes orphans. The namespace excludes other processes that reuse a session id."""
        pids = []
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with suppress(OSError):
                is_in_session = os.getsid(pid) in self._session_ids
                if is_in_session and self.network.namespace_file.samefile(f"/proc/{pid}/ns/net"):
                    pids.append(pid)
        return pids

    def _remount_without_flush(self, disk: LoopDisk, erases_disk: bool) -> None:
        old_sizes = disk.read_file_sizes()
        disk.drop_unsynced_writes()
        self.shut_down()
        if erases_disk:
            disk.erase()
        disk.mount()
        if not erases_disk:
            sizes = disk.read_file_sizes()
            lost_bytes = sum(max(0, size - sizes.get(path, 0)) for path, size in old_sizes.items())
            self.event_log.append(kind="remount", host=self.index, lost_bytes=lost_bytes)

    def _log_violation(self, message: str) -> None:
        self.event_log.append(kind="exit violation", host=self.index, message=message)


def cut_power(hosts: Sequence[Host], erased_host: Host | None = None) -> None:
    """Cycles the power of `hosts`. Their main processes all stop before any slower step."""
    for host in hosts:
        host.is_expected_running = False
        host.process.send_signal(signal.SIGSTOP)
    map_parallel(lambda host: host.cycle_power(erases_disk=host is erased_host), hosts)
