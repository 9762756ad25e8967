"""Runs the recorders of all workloads, and the Java checker."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .cluster import Cluster
from .installation import PACKAGE_DIRECTORY
from .options import Options
from .protocols import HTTP_PORT, KAFKA_PORT, USER

HISTORY_FILE_NAME = "history.zst"


@contextmanager
def start_recorders(options: Options, installation: Path, cluster: Cluster) -> Iterator[None]:
    """Starts the load. On exit, waits until all recorders have read all results."""
    directory = options.output_directory
    addresses = [node.network.address for node in cluster.nodes]
    main_command = [
        *create_java_command(installation, max_heap="3g"),
        *("record", str(directory / HISTORY_FILE_NAME), "--user", USER),
        *("--seconds", str(options.seconds), "--base-rate", str(options.base_rate)),
        *("--kafka", ",".join(f"{address}:{KAFKA_PORT}" for address in addresses)),
        *("--http", ",".join(f"{address}:{HTTP_PORT}" for address in addresses)),
    ]
    large_state_command = [
        *(sys.executable, "-m", "campaign.large_state.recorder", str(directory)),
        *(str(options.seconds), str(options.large_state_rate), *addresses),
    ]
    joins_command = [
        *(sys.executable, "-m", "campaign.joins.recorder", str(directory)),
        *(str(options.seconds), *addresses),
    ]
    cluster.event_log.append(kind="load start", seed=options.seed)
    with (
        start_process_group(main_command, directory / "recorder.log"),
        start_process_group(large_state_command, directory / "large-state-recorder.log"),
        start_process_group(joins_command, directory / "joins-recorder.log"),
    ):
        yield


def check_history(options: Options, installation: Path) -> bool:
    """Prints the report of the Java checker, and returns whether it found no violation."""
    history_file = str(options.output_directory / HISTORY_FILE_NAME)
    command = [*create_java_command(installation, max_heap="16g"), "check", history_file]
    sys.stdout.flush()
    return subprocess.run(command, check=False).returncode == 0


def create_java_command(installation: Path, max_heap: str) -> list[str]:
    """Returns the command that runs promise-check.jar, without its arguments."""
    java = f"{os.environ['JAVA_HOME']}/bin/java"
    return [java, f"-Xmx{max_heap}", "-jar", f"{installation}/check/promise-check.jar"]


@contextmanager
def start_process_group(command: list[str], log_file: Path) -> Iterator[None]:
    """On exit, waits for `command` to succeed. After an exception, kills it and its children."""
    with log_file.open("w") as log:
        process = subprocess.Popen(
            command, cwd=PACKAGE_DIRECTORY.parent, stdout=log, stderr=log, start_new_session=True
        )
    try:
        yield
        if process.wait() != 0:
            raise subprocess.CalledProcessError(process.returncode, command)
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
