"""Controls preload.c, which changes the wall clock and the disk speed of one host."""

import mmap
from pathlib import Path

# The indexes of the 64-bit members of `struct control`.
CLOCK_OFFSET, SYNC_DELAY, WRITE_DELAY = range(3)
CONTROL_BYTES = 24


class PreloadControl:
    """A shared mapping, whose changes apply to running processes at once."""

    def __init__(self, library: Path, control_file: Path) -> None:
        self.environment = {"LD_PRELOAD": str(library), "FAULT_CONTROL": str(control_file)}
        control_file.write_bytes(bytes(CONTROL_BYTES))
        with control_file.open("r+b") as file:
            self._members = memoryview(mmap.mmap(file.fileno(), CONTROL_BYTES)).cast("q")
        self.reset_disk_delays()

    def set_clock_offset(self, seconds: float) -> None:
        """Makes the wall clock differ from the machine's by `seconds`."""
        self._members[CLOCK_OFFSET] = int(seconds * 1e9)

    def set_disk_delays(self, sync_millis: int, write_nanos_per_byte: int) -> None:
        """Delays every sync and every positional write."""
        self._members[SYNC_DELAY] = sync_millis * 1_000_000
        self._members[WRITE_DELAY] = write_nanos_per_byte

    def reset_disk_delays(self) -> None:
        """Keeps 1 ms per sync, so that a power loss can find unsynced writes on a RAM disk."""
        self.set_disk_delays(sync_millis=1, write_nanos_per_byte=0)
