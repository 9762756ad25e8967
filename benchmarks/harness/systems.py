"""The systems under test. Each is a context manager that runs in an empty directory."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from dataclasses import dataclass, field
from pathlib import Path

from .processes import ProcessTable, format_cpu_list

HOME = Path(__file__).resolve().parents[2]
SPILLWAY = HOME / "bin/spillway"
UDF_JAR = Path(os.environ.get("SPILLWAY_LIB", HOME / "cli/target/lib")) / "examples/curio-udf.jar"
PEER_DIRECTORY = HOME / "benchmarks/flink-peer"
START_TIMEOUT_SECONDS = 180
WORKERS_PER_CPU = 3
MAX_LOAD_HEAP_MIB = 24 << 10
SINGLE_VIEW_WORKLOADS = ("bestsellers", "seller_totals", "category_stats")
SQL_FILES = {
    "counts": ["curio.sql"],
    "fraud": ["curio.sql", "fraud.sql"],
    "sellers": ["curio.sql", "sellers.sql"],
    "all": ["curio.sql", "fraud.sql", "sellers.sql"],
    **dict.fromkeys(SINGLE_VIEW_WORKLOADS, ["curio.sql", "sellers.sql"]),
}

# Simulates the time that a function platform takes to start a worker.
START_DELAY_MILLIS = {"launcher.min-start-delay-ms": 100, "launcher.max-start-delay-ms": 300}
START_DELAY_SETTINGS = [f"{key}={value}" for key, value in START_DELAY_MILLIS.items()]


def format_start_delay(settings):
    """Returns the report's line on the injected delay. `settings` has the run's KEY=VALUE overrides."""
    values = START_DELAY_MILLIS | dict(setting.split("=", 1) for setting in settings)
    return "Injected worker start delay: {} to {} ms".format(*(values[key] for key in START_DELAY_MILLIS))


def build_spillway():
    subprocess.run([SPILLWAY, "--version"], check=True, stdout=subprocess.DEVNULL)


def create_load_java_options():
    """Sizes the load's heap for its burst: a heap that grows stalls on its first touch of memory."""
    memory_mib = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES") >> 20
    max_mib = min(MAX_LOAD_HEAP_MIB, memory_mib * 3 // 4)
    options = f"-Xms{max_mib // 4}m -XX:SoftMaxHeapSize={max_mib // 5}m -Xmx{max_mib}m"
    return f"{options} {os.environ.get('LOAD_JAVA_OPTS', '')}"


def build_peer():
    script = 'source "$0/bin/find-jdk.sh"; export_jdk; mvn --batch-mode --quiet --file "$1" package'
    subprocess.run(["bash", "-c", script, HOME, PEER_DIRECTORY / "pom.xml"], check=True)


def is_answering(request):
    try:
        urllib.request.urlopen(request, timeout=2).close()
        return True
    except OSError:
        return False


def read_pid(path):
    return int(path.read_text())


@dataclass
class SpillwayCluster:
    """`spillway cluster start` on the ports from `port_base` to `port_base` + 299.

    With zones, the cluster's own launcher starts no worker. Each zone has one with its share of `worker_cpus`.
    """

    directory: Path
    workload: str
    node_count: int
    node_cpus: list
    worker_cpus: list
    port_base: int
    cluster_arguments: list
    zone_count: int = 0
    _zone_launchers: list = field(default_factory=list)
    _executor_seconds: dict = field(default_factory=dict)

    def __enter__(self):
        # A cluster keeps the internal ports of its configuration file, and otherwise picks any.
        (self.directory / "data").mkdir()
        seeds = ",".join(self._list_addresses(self.port_base + 200))
        (self.directory / "data/cluster.properties").write_text(f"cluster.seeds={seeds}\n")
        command = [SPILLWAY, "cluster", "start", "--nodes", self.node_count]
        command += ["--data-dir", self.directory / "data", "--udf-jar", UDF_JAR]
        command += ["--kafka-port", self.port_base, "--http-port", self.port_base + 100]
        command += ["--node-cpus", format_cpu_list(self.node_cpus)]
        command += ["--worker-cpus", format_cpu_list(self.worker_cpus)]
        command += [f"--set={setting}" for setting in START_DELAY_SETTINGS]
        if self.zone_count:
            command += ["--zones", self.zone_count, "--set=launcher.max-workers=0"]
        log_file = self.directory / "cluster.log"
        with log_file.open("w") as log:
            self._process = subprocess.Popen(
                [*map(str, command), *self.cluster_arguments], stdout=log, stderr=subprocess.STDOUT
            )
        try:
            self._wait_until_ready(log_file)
            for zone_index in range(self.zone_count):
                self._zone_launchers.append(self._start_zone_launcher(zone_index))
        except BaseException:
            self.__exit__()
            raise
        return self

    def _wait_until_ready(self, log_file):
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not any(line.startswith("ready") for line in log_file.read_text().splitlines()):
            if self._process.poll() is not None or time.monotonic() > deadline:
                raise SystemExit(f"the cluster did not start:\n{log_file.read_text()}")
            time.sleep(0.1)

    def _start_zone_launcher(self, zone_index):
        cpus = self.worker_cpus[zone_index :: self.zone_count] or self.worker_cpus
        command = ["taskset", "-c", format_cpu_list(cpus), SPILLWAY, "launcher", "--max-workers", WORKERS_PER_CPU * len(cpus)]
        command += ["--config", self.directory / "data/cluster.properties", f"--set=node.zone=zone-{zone_index}"]
        command += [f"--set=workers.cache-dir={self.directory}/data/cache-zone-{zone_index}"]
        with (self.directory / f"launcher-zone-{zone_index}.log").open("a") as log:
            return subprocess.Popen(map(str, command), stdout=log, stderr=subprocess.STDOUT)

    def restart_launcher(self, index):
        """`index` is that of `list_launcher_pids`. The supervisor restarts its own launcher."""
        os.kill(self.list_launcher_pids()[index], signal.SIGTERM)
        if index > 0:
            self._zone_launchers[index - 1].wait()
            self._zone_launchers[index - 1] = self._start_zone_launcher(index - 1)

    def disable_zone(self, zone_index):
        """Ends all restarts for the rest of the run, and returns the processes of a zone."""
        self._process.send_signal(signal.SIGSTOP)
        pids = [pid for index in range(zone_index, self.node_count, self.zone_count) for pid in self.list_node_pids(index)]
        table = ProcessTable()
        return [member for pid in [*pids, self._zone_launchers[zone_index].pid] for member in table.list_tree_pids(pid)]

    def __exit__(self, *_):
        for process in [self._process, *self._zone_launchers]:
            process.terminate()
            process.send_signal(signal.SIGCONT)
        for process in [self._process, *self._zone_launchers]:
            process.wait()
        data_directory = self.directory / "data"
        for log_file in data_directory.glob("logs/*"):
            shutil.move(log_file, self.directory / log_file.name)
        shutil.rmtree(data_directory, ignore_errors=True)

    def get_load_arguments(self):
        return [
            "--bootstrap",
            ",".join(self._list_addresses(self.port_base)),
            "--http",
            ",".join(self._list_addresses(self.port_base + 100)),
        ]

    def get_spare_cpus(self):
        return self.worker_cpus

    def _list_addresses(self, first_port):
        return [f"127.0.0.1:{first_port + index}" for index in range(self.node_count)]

    def measure_cpu_seconds(self, table):
        """Returns the CPU time so far by role. A killed node's executors keep their last value."""
        total = sum(table.sum_tree_seconds(process.pid) for process in [self._process, *self._zone_launchers])
        workers = sum(map(table.sum_tree_seconds, self.list_launcher_pids()))
        executors = {
            pid: table.sum_tree_seconds(pid) - table.get_own_seconds(pid)
            for pid in self._read_pids("node-*/pid")
        }
        self._executor_seconds |= {pid: seconds for pid, seconds in executors.items() if seconds}
        return {
            "nodes": total - workers - sum(executors.values()),
            "executors": sum(self._executor_seconds.values()),
            "workers": workers,
        }

    def measure_resident_bytes(self, table):
        return sum(table.sum_tree_resident_bytes(process.pid) for process in [self._process, *self._zone_launchers])

    def _read_pids(self, pattern):
        texts = (path.read_text() for path in (self.directory / "data").glob(pattern))
        return [int(text) for text in texts if text.strip()]

    def list_node_pids(self, index):
        return self._read_pids(f"node-{index}/pid")

    def list_launcher_pids(self):
        return self._read_pids("launcher/pid") + [launcher.pid for launcher in self._zone_launchers]

    def list_worker_pids(self):
        table = ProcessTable()
        return [pid for launcher_pid in self.list_launcher_pids() for pid in table.find_children(launcher_pid)]

    def get_leader(self, _fault_number=None):
        return json.loads(self._send_request("/v1/status"))["sequencer_leader"]

    def is_ready(self, index):
        return is_answering(f"http://127.0.0.1:{self.port_base + 100 + index}/readyz")

    def kill_node(self):
        index = self.get_leader()
        os.kill(self.list_node_pids(index)[0], signal.SIGKILL)
        print(f"killed node {index}", file=sys.stderr)

    def execute_sql(self, script):
        self._send_request("/v1/sql", script.encode(), {"If-Match": "*"})

    def read_window_state_bytes(self):
        """Returns the size of the aggregate tables and queued contributions of node 0."""
        metrics = self._send_request("/metrics")
        return float(re.search(r"^spillway_merge_memory_bytes (\S+)", metrics, re.MULTILINE)[1])

    def shrink_heaps(self):
        """Runs a full collection on each node, which returns its unused heap to the system."""
        for pid in self._read_pids("node-*/pid"):
            jcmd = Path(f"/proc/{pid}/exe").resolve().with_name("jcmd")
            subprocess.run([jcmd, str(pid), "GC.run"], check=True, stdout=subprocess.DEVNULL)

    def _send_request(self, path, body=None, headers=None):
        url = f"http://127.0.0.1:{self.port_base + 100}{path}"
        with urllib.request.urlopen(urllib.request.Request(url, body, headers or {}), timeout=30) as response:
            return response.read().decode()


@dataclass
class FlinkCluster:
    """Kafka and Flink through peer.sh, whose variables `settings` overrides."""

    directory: Path
    workload: str
    cpus: list
    port_base: int
    settings: dict
    _process_seconds: dict = field(default_factory=dict)

    def __enter__(self):
        self._run_script("start")
        return self

    def __exit__(self, *_):
        self._run_script("stop")

    def _run_script(self, action):
        variables = {
            "RUN_DIRECTORY": self.directory,
            "WORKLOAD": self.workload,
            "JOB": "sql" if self.workload in SINGLE_VIEW_WORKLOADS else "datastream",
            "PORT_BASE": self.port_base,
            "KAFKA_CORES": format_cpu_list(self.cpus),
            "FLINK_CORES": format_cpu_list(self.cpus),
            **self.settings,
        }
        environment = os.environ | {name: str(value) for name, value in variables.items()}
        script = PEER_DIRECTORY / "peer.sh"
        subprocess.run([script, action], env=environment, check=True, stdout=subprocess.DEVNULL)

    def get_load_arguments(self):
        return ["--peer", "--bootstrap", f"127.0.0.1:{self.port_base + 92}"]

    def get_spare_cpus(self):
        return self.cpus[len(self.cpus) // 2 :]

    def measure_cpu_seconds(self, table):
        """Returns the CPU time so far by role. A killed process keeps its last value."""
        for path in (self.directory / "pid").iterdir():
            if seconds := table.sum_tree_seconds(read_pid(path)):
                self._process_seconds[path.name] = seconds
        kafka = self._process_seconds["kafka"]
        return {"kafka": kafka, "flink": sum(self._process_seconds.values()) - kafka}

    def measure_resident_bytes(self, table):
        return sum(table.sum_tree_resident_bytes(read_pid(path)) for path in (self.directory / "pid").iterdir())

    def kill_node(self):
        os.kill(read_pid(self.directory / "pid/taskmanager0"), signal.SIGKILL)
        print("killed TaskManager 0", file=sys.stderr)
