"""A rolling upgrade of a running cluster to the build that the system tests patch together."""

import math
import os
import subprocess
import sys
import time

from .faults import LEAD_SECONDS, restart_node, sleep_until
from .systems import HOME, SPILLWAY

BUILDER = HOME / "testing/system-test/src/test/java/dev/spillway/systemtest/upgrade/NextRelease.java"

# A new launcher builds its AOT cache meanwhile.
LAUNCHER_INTERVAL_SECONDS = 6


class RollingUpgrade:
    """Create it before the cluster starts. `steps` gets a Unix time and a label for each step.

    Without `is_paced`, each node is stopped once the previous one is ready, and not after `spillway wait`.
    """

    def __init__(self, cluster, is_paced):
        self.steps = []
        self._is_paced = is_paced
        self._cluster = cluster
        directory = cluster.directory / "releases"
        script = 'source "$0/bin/find-jdk.sh"; export_jdk; "$JAVA_HOME/bin/java" "$1" "$0" "$2"'
        subprocess.run(["bash", "-c", script, HOME, BUILDER, directory], check=True, stdout=subprocess.DEVNULL)
        self._link = directory / "current"
        self._link.symlink_to(HOME / "cli/target/lib")
        os.environ["SPILLWAY_LIB"] = str(self._link)

    def schedule(self, second, start_epoch_seconds):
        return [(start_epoch_seconds + second, self._run_steps)]

    def _run_steps(self):
        new_link = self._link.with_name("new")
        new_link.symlink_to("lib")
        new_link.replace(self._link)
        for index in range(self._cluster.node_count):
            self._start_step(f"node {index}" + " (leader)" * (index == self._cluster.get_leader()))
            restart_node(self._cluster, index)
            if self._is_paced:
                self._run_command("wait", index)
        for index in range(len(self._cluster.list_launcher_pids())):
            self._start_step(f"launcher {index}")
            self._cluster.restart_launcher(index)
            time.sleep(LAUNCHER_INTERVAL_SECONDS if index or not self._cluster.zone_count else 0)
        self._start_step("spillway upgrade")
        self._run_command("upgrade", 0)

    def _run_command(self, command, index):
        url = f"http://127.0.0.1:{self._cluster.port_base + 100 + index}"
        result = subprocess.run([SPILLWAY, command, "--url", url], capture_output=True, text=True)
        if result.returncode != 0:
            print(f"spillway {command}: {result.stderr}", file=sys.stderr)

    def _start_step(self, label):
        sleep_until(math.ceil(time.time() + 0.5) - LEAD_SECONDS)
        self.steps.append((time.time(), label))
