"""A node's disk: an ext4 file system on a loop device, which can lose its unsynced writes."""

import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from .processes import run_command

DISK_BYTES = 4 << 30
LOOP_DEVICE_MAJOR = 7
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


@contextmanager
def mount_tmpfs(directory: Path) -> Iterator[Path]:
    """Yields `directory`, newly created and backed by memory."""
    directory.mkdir()
    run_command("mount", "--types", "tmpfs", "promise-check", directory)
    try:
        yield directory
    finally:
        # A loop device releases its image asynchronously.
        run_command("umount", "--lazy", directory)


class LoopDisk:
    """A file system in the file `image`."""

    def __init__(self, image: Path, mount_point: Path) -> None:
        self._image = image
        self.mount_point = mount_point

    def erase(self) -> None:
        """Replaces the unmounted image with an empty file system."""
        self._image.unlink(missing_ok=True)
        with self._image.open("wb") as file:
            file.truncate(DISK_BYTES)
        run_command("mkfs.ext4", "-q", "-m0", self._image)

    def mount(self) -> None:
        """Mounts the image, which replays its journal."""
        self.mount_point.mkdir(exist_ok=True)
        run_command("mount", "-o", "loop,discard,noinit_itable", self._image, self.mount_point)

    def try_unmount(self) -> bool:
        """Returns False if the file system stays mounted, because a process still uses it."""
        command = ["umount", str(self.mount_point)]
        return subprocess.run(command, stderr=subprocess.DEVNULL, check=False).returncode == 0

    def drop_unsynced_writes(self) -> None:
        """Shuts the file system down without a flush. All I/O fails until it is mounted again."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            # The ioctl would otherwise shut down the file system of the output directory.
            is_loop_device = os.major(os.fstat(descriptor).st_dev) == LOOP_DEVICE_MAJOR
            if not (is_loop_device and self.mount_point.is_mount()):
                raise RuntimeError(f"{self.mount_point} is not the mount point of a loop device")
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)

    def read_file_sizes(self) -> dict[Path, int]:
        """Returns the size in bytes of every file."""
        sizes = {}
        for directory, _, names in os.walk(self.mount_point):
            for path in (Path(directory, name) for name in names):
                with suppress(FileNotFoundError):
                    sizes[path] = path.stat().st_size
        return sizes
