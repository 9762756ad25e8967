"""Creates, configures and removes the hosts of a cluster."""

import os
import secrets
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from .disk import LoopDisk, mount_tmpfs
from .host import Host
from .installation import SQL_FILES
from .json_log import JsonLog
from .network import HostNetwork, create_bridge
from .options import Options
from .preload import PreloadControl
from .processes import map_parallel
from .protocols import HTTP_PORT, INTERNAL_PORT, KAFKA_PORT, TOKEN_VARIABLE, USER

START_TIMEOUT_SECONDS = 90
MAX_WORKERS_PER_NODE = 3
MIN_START_DELAY_MILLIS = 100
MAX_START_DELAY_MILLIS = 300


@dataclass(frozen=True)
class Cluster:
    """The nodes, the launcher, and the log of what happened to them."""

    nodes: list[Host]
    launcher: Host
    event_log: JsonLog

    @property
    def hosts(self) -> list[Host]:
        """The nodes and the launcher."""
        return [*self.nodes, self.launcher]

    def wait_until_ready(self, timeout_seconds: float, max_unready_count: int = 0) -> bool:
        """Returns whether all nodes but `max_unready_count` became ready before the timeout."""
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            bodies = map_parallel(lambda node: node.fetch_body("/readyz"), self.nodes)
            if bodies.count(None) <= max_unready_count:
                return True
            time.sleep(0.2)
        self.event_log.append(kind="readiness timeout")
        return False


@contextmanager
def start_cluster(options: Options, installation: Path) -> Iterator[Cluster]:
    """Yields a ready cluster, and puts its user's token into the environment."""
    directory = options.output_directory
    config_file = directory / "cluster.properties"
    event_log = JsonLog(directory / "events.ndjson")
    os.environ[TOKEN_VARIABLE] = secrets.token_hex(16)
    create_bridge()
    with ExitStack() as stack:
        image_directory = stack.enter_context(mount_tmpfs(directory / "images"))
        hosts = []
        for index in range(options.node_count + 1):
            network = stack.enter_context(HostNetwork(index))
            network.connect()
            preload = PreloadControl(installation / "preload.so", directory / f"control-{index}")
            environment = {
                "SPILLWAY_LIB": str(installation / "lib"),
                "XDG_CACHE_HOME": str(installation / "cache"),
            }
            if index < options.node_count:
                disk = LoopDisk(image_directory / f"{index}.img", directory / f"disk-{index}")
                disk.erase()
                disk.mount()
                environment["SPILLWAY_JAVA_OPTS"] = "-Xms1g -Xmx1g"
                data_setting = f"node.data-dir={disk.mount_point}/data"
                arguments = ["node", "--id", str(index), "--set", data_setting]
            else:
                disk = None
                arguments = ["launcher", "--set", f"workers.cache-dir={installation}/cache"]
            command = [f"{installation}/bin/spillway", *arguments, "--config", str(config_file)]
            log_file = directory / f"host-{index}.log"
            host = Host(index, command, environment, network, preload, disk, log_file, event_log)
            stack.callback(host.shut_down)
            hosts.append(host)
        cluster = Cluster(hosts[:-1], hosts[-1], event_log)
        write_config(config_file, installation, cluster.nodes)
        for host in hosts:
            host.start()
        initialize_cluster(installation, cluster.nodes[0])
        if not cluster.wait_until_ready(START_TIMEOUT_SECONDS):
            raise TimeoutError(f"the nodes were not ready after {START_TIMEOUT_SECONDS} s")
        yield cluster


def initialize_cluster(installation: Path, seed: Host) -> None:
    """Runs `spillway init`, which waits for the seeds to start."""
    url = f"http://{seed.network.address}:{HTTP_PORT}"
    command = [installation / "bin/spillway", "init", "--url", url, "--allow-plaintext"]
    variables = {
        "SPILLWAY_LIB": str(installation / "lib"),
        "SPILLWAY_TOKEN": os.environ[TOKEN_VARIABLE],
    }
    timeout_option = f"--timeout={START_TIMEOUT_SECONDS}"
    subprocess.run([*command, timeout_option], env=os.environ | variables, check=True)


def write_config(config_file: Path, installation: Path, nodes: list[Host]) -> None:
    """Writes the configuration that all hosts share. Failure detection keeps its defaults."""
    secret_file = config_file.with_name("secret")
    secret_file.write_text(secrets.token_hex(32))
    settings = {
        "cluster.seeds": ",".join(f"{node.network.address}:{INTERNAL_PORT}" for node in nodes),
        "cluster.secret-file": secret_file,
        "cluster.retention-bytes": "4GiB",
        "node.cores": 1,
        "kafka.port": KAFKA_PORT,
        "http.port": HTTP_PORT,
        "sql.files": ",".join(str(installation / file.name) for file in SQL_FILES),
        "sql.udf-jars": installation / "lib/examples/curio-udf.jar",
        "limits.max-delay-ms": 4000,  # Low enough to cause refusals.
        "router.max-workers": MAX_WORKERS_PER_NODE * len(nodes),
        "launcher.min-start-delay-ms": MIN_START_DELAY_MILLIS,
        "launcher.max-start-delay-ms": MAX_START_DELAY_MILLIS,
        f"user.{USER}.rights": "produce,read,admin",
        f"user.{USER}.password": os.environ[TOKEN_VARIABLE],
        f"user.{USER}.token": os.environ[TOKEN_VARIABLE],
        "security.allow-cleartext": "true",
    }
    config_file.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
