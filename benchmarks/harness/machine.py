"""One machine of benchmarks/multi-machine: its node or launcher, and its view of the others."""

import hashlib
import ipaddress
import json
import os
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from contextlib import suppress

from .processes import ProcessTable
from .systems import SPILLWAY, START_DELAY_SETTINGS, START_TIMEOUT_SECONDS, UDF_JAR, is_answering, read_pid

DEFAULT_PORTS = (7070, 7071, 7072, 8080, 9092)
INTERNAL_PORT, JOIN_PORT, SCHEDULE_PORT, HTTP_PORT, KAFKA_PORT = DEFAULT_PORTS
RESTART_LOOP = 'while true; do "$@"; sleep 2; done'
POLL_SECONDS = 0.5
QUERY_TIMEOUT_SECONDS = 2

# The load fills its keyed tables and opens its streams after the nodes have started.
LOAD_START_TIMEOUT_SECONDS = 2 * START_TIMEOUT_SECONDS


class Machine:
    """Lists only its own processes, so that every machine can run the same fault timeline."""

    def __init__(self, options):
        self.options = options
        self.node_count = options.nodes
        self.zone_count = options.zones
        self._pid_file = options.output_directory / "service.pid"

    def derive_secret(self, purpose):
        """Secrets differ by run, so processes that the previous run left cannot take part."""
        text = self.options.secret_file.read_bytes() + f"{self.options.name} {purpose}".encode()
        return hashlib.sha256(text).hexdigest()

    def get_port(self, default_port):
        base = self.options.port_base
        return base + DEFAULT_PORTS.index(default_port) if base else default_port

    def get_address(self, index, default_port):
        return f"{self.options.hosts[index]}:{self.get_port(default_port)}"

    def list_addresses(self, default_port):
        return ",".join(self.get_address(index, default_port) for index in range(self.node_count))

    def get_bind_host(self):
        """Hosts with loopback addresses share one machine, so each listens only on its own."""
        host = self.options.hosts[self.options.index]
        with suppress(ValueError):
            if ipaddress.ip_address(host).is_loopback:
                return host
        return "0.0.0.0"

    def open_log(self):
        return (self.options.output_directory / f"{self.options.name}.log").open("a")

    def start_node(self, script):
        options = self.options
        script_file = options.data_directory / "workload.sql"
        script_file.write_text(script)
        arguments = ["node", "--id", options.index, "--data-dir", options.data_directory / "node"]
        arguments += ["--address", self.get_address(options.index, INTERNAL_PORT), "--sql", script_file]
        settings = [f"node.bind-host={self.get_bind_host()}", "security.allow-cleartext=true"]
        settings += [f"kafka.port={self.get_port(KAFKA_PORT)}", f"http.port={self.get_port(HTTP_PORT)}"]
        settings += ["cluster.auto-init=false", "user.load.rights=produce,read,admin"]
        settings += [f"user.load.{kind}={self.derive_secret('client')}" for kind in ("password", "token")]
        self._start_service(arguments, settings, options.node_java_options)

    def create_cluster(self):
        """Returns once the seeds have formed a cluster. Call this on one node."""
        command = [SPILLWAY, "init", "--url", f"http://{self.get_address(0, HTTP_PORT)}", "--allow-plaintext"]
        with self.open_log() as log:
            subprocess.run(command, env=os.environ | {"SPILLWAY_TOKEN": self.derive_secret("client")}, stdout=log, check=True)

    def start_launcher(self):
        cache_setting = f"workers.cache-dir={self.options.data_directory}/cache"
        self._start_service(["launcher"], [cache_setting, *START_DELAY_SETTINGS])

    def _start_service(self, arguments, settings, java_options=""):
        secret_file = self.options.data_directory / "secret"
        secret_file.write_text(self.derive_secret("cluster"))
        settings = [f"cluster.secret-file={secret_file}", *settings, *self.options.set]
        if self.zone_count:
            settings.append(f"node.zone=zone-{self.options.index % self.zone_count}")
        command = [SPILLWAY, *arguments, "--seeds", self.list_addresses(INTERNAL_PORT), "--udf-jar", UDF_JAR]
        command += [argument for setting in settings for argument in ("--set", setting)]
        with self.open_log() as log:
            service = subprocess.Popen(
                ["bash", "-c", RESTART_LOOP, "service", *map(str, command)],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True,
                env=os.environ | {"SPILLWAY_JAVA_OPTS": f"{os.environ.get('SPILLWAY_JAVA_OPTS', '')} {java_options}"},
            )
        self._pid_file.write_text(str(service.pid))

    def stop_service(self):
        if self._pid_file.exists():
            with suppress(ProcessLookupError):
                os.killpg(read_pid(self._pid_file), signal.SIGKILL)
            self._pid_file.unlink()

    def disable_zone(self, zone_index):
        """If this machine is in the zone, returns the process group of its service, with the restart loop."""
        return [-read_pid(self._pid_file)] if self.options.index % self.zone_count == zone_index else []

    def list_node_pids(self, index):
        return ProcessTable().find_children(read_pid(self._pid_file)) if index == self.options.index else []

    def list_worker_pids(self):
        table = ProcessTable()
        launcher_pids = table.find_children(read_pid(self._pid_file)) if self.options.index >= self.node_count else []
        return [pid for launcher_pid in launcher_pids for pid in table.find_children(launcher_pid)]

    def get_status(self):
        """Asks the nodes in turn, from one that depends on this machine, until one answers."""
        for offset in range(self.node_count):
            request = self._create_request((self.options.index + offset) % self.node_count, "/v1/status")
            with suppress(OSError), urllib.request.urlopen(request, timeout=10) as response:
                return json.load(response)
        raise OSError(f"none of the {self.node_count} nodes has answered /v1/status")

    def get_leader(self, fault_number):
        """The subscriber answers, so that a machine that asks after the fault does not get the next leader."""
        return self._query_subscriber(f"leader-{fault_number}")

    def is_ready(self, index):
        return is_answering(self._create_request(index, "/readyz"))

    def wait_until_ready(self):
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        for index in range(self.node_count):
            # The status needs this run's token, so a node of the previous run does not count.
            while not (is_answering(self._create_request(index, "/v1/status")) and self.is_ready(index)):
                if time.monotonic() > deadline:
                    raise SystemExit(f"node {index} was not ready in {START_TIMEOUT_SECONDS} s")
                time.sleep(POLL_SECONDS)

    def _create_request(self, index, path):
        headers = {"Authorization": f"Bearer {self.derive_secret('client')}"}
        return urllib.request.Request(f"http://{self.get_address(index, HTTP_PORT)}{path}", headers=headers)

    def publish_schedule(self, schedule):
        """Serves the load's start and duration, and the leader at each fault, until this process exits."""
        listener = socket.create_server((self.get_bind_host(), self.get_port(SCHEDULE_PORT)), backlog=len(self.options.hosts))
        answers = {"schedule": schedule}

        def serve_schedule():
            while True:
                with suppress(OSError), listener.accept()[0] as connection:
                    connection.settimeout(QUERY_TIMEOUT_SECONDS)
                    key = connection.makefile().readline().strip()
                    if answers.get(key) is None:
                        answers[key] = self.get_status()["sequencer_leader"]
                    connection.sendall(json.dumps(answers[key]).encode())

        threading.Thread(target=serve_schedule, daemon=True).start()

    def fetch_schedule(self):
        """Waits for the subscriber's `publish_schedule`."""
        return self._query_subscriber("schedule")

    def _query_subscriber(self, key):
        address = (self.options.hosts[-1], self.get_port(SCHEDULE_PORT))
        deadline = time.monotonic() + LOAD_START_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with suppress(OSError, ValueError), socket.create_connection(address, QUERY_TIMEOUT_SECONDS) as connection:
                connection.sendall(f"{key}\n".encode())
                if (answer := json.load(connection.makefile())) is not None:
                    return answer
            time.sleep(POLL_SECONDS)
        raise SystemExit(f"the subscriber has not answered the query '{key}' in {LOAD_START_TIMEOUT_SECONDS} s")
