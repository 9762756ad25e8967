"""Commands, signals and threads."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


def run_command(*command: str | Path, stdin_text: str = "") -> str:
    """Returns the standard output of `command`, which must succeed."""
    return subprocess.check_output(command, input=stdin_text, text=True)


def map_parallel(function: Callable[[Item], Result], items: Sequence[Item]) -> list[Result]:
    """Calls `function` on one thread per item."""
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(function, items))


def send_signal(pids: Iterable[int], signal_number: int) -> None:
    """Signals those of `pids` that still exist."""
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def pause_processes(pids: Sequence[int], seconds: float) -> None:
    """Stops `pids`, and resumes them after `seconds`."""
    send_signal(pids, signal.SIGSTOP)
    time.sleep(seconds)
    send_signal(pids, signal.SIGCONT)
