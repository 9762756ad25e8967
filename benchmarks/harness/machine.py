"""One machine of benchmarks/multi-machine: its node or launcher, and its view of the others."""

import hashlib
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

INTERNAL_PORT, JOIN_PORT, SCHEDULE_PORT, HTTP_PORT, KAFKA_PORT = 7070, 7071, 7072, 8080, 9092
RESTART_LOOP = 'while true; do "$@"; sleep 2; done'
POLL_SECONDS = 0.5


class Machine:
    """Lists only its own processes, so that every machine can run the same fault timeline."""

    def __init__(self, options):
        self.options = options
        self.node_count = options.nodes
        self._pid_file = options.output_directory / "service.pid"

    def derive_secret(self, purpose):
        """Secrets differ by run, so processes that the previous run left cannot take part."""
        text = self.options.secret_file.read_bytes() + f"{self.options.name} {purpose}".encode()
        return hashlib.sha256(text).hexdigest()

    def list_addresses(self, port):
        return ",".join(f"{host}:{port}" for host in self.options.hosts[: self.node_count])

    def open_log(self):
        return (self.options.output_directory / f"{self.options.name}.log").open("a")

    def start_node(self, script):
        options = self.options
        script_file = options.data_directory / "workload.sql"
        script_file.write_text(script)
        arguments = ["node", "--id", options.index, "--data-dir", options.data_directory / "node"]
        arguments += ["--address", f"{options.hosts[options.index]}:{INTERNAL_PORT}", "--sql", script_file]
        settings = ["node.bind-host=0.0.0.0", "security.allow-cleartext=true", "user.load.rights=produce,read,admin"]
        settings += [f"user.load.{kind}={self.derive_secret('client')}" for kind in ("password", "token")]
        self._start_service(arguments, settings)

    def create_cluster(self):
        """Returns once the seeds have formed a cluster. Call this on one node."""
        command = [SPILLWAY, "init", "--url", f"http://{self.options.hosts[0]}:{HTTP_PORT}", "--allow-plaintext"]
        with self.open_log() as log:
            subprocess.run(command, env=os.environ | {"SPILLWAY_TOKEN": self.derive_secret("client")}, stdout=log, check=True)

    def start_launcher(self):
        cache_setting = f"workers.cache-dir={self.options.data_directory}/cache"
        self._start_service(["launcher"], [cache_setting, *START_DELAY_SETTINGS])

    def _start_service(self, arguments, settings):
        secret_file = self.options.data_directory / "secret"
        secret_file.write_text(self.derive_secret("cluster"))
        settings = [f"cluster.secret-file={secret_file}", *settings, *self.options.set]
        command = [SPILLWAY, *arguments, "--seeds", self.list_addresses(INTERNAL_PORT), "--udf-jar", UDF_JAR]
        command += [argument for setting in settings for argument in ("--set", setting)]
        with self.open_log() as log:
            service = subprocess.Popen(
                ["bash", "-c", RESTART_LOOP, "service", *map(str, command)],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True,
            )
        self._pid_file.write_text(str(service.pid))

    def stop_service(self):
        if self._pid_file.exists():
            with suppress(ProcessLookupError):
                os.killpg(read_pid(self._pid_file), signal.SIGKILL)
            self._pid_file.unlink()

    def list_node_pids(self, index):
        return ProcessTable().find_children(read_pid(self._pid_file)) if index == self.options.index else []

    def list_worker_pids(self):
        table = ProcessTable()
        launcher_pids = table.find_children(read_pid(self._pid_file)) if self.options.index >= self.node_count else []
        return [pid for launcher_pid in launcher_pids for pid in table.find_children(launcher_pid)]

    def get_status(self):
        request = self._create_request(self.options.index % self.node_count, "/v1/status")
        with urllib.request.urlopen(request, timeout=10) as response:
            return json.load(response)

    def get_leader(self):
        return self.get_status()["sequencer_leader"]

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
        return urllib.request.Request(f"http://{self.options.hosts[index]}:{HTTP_PORT}{path}", headers=headers)

    def publish_schedule(self, schedule):
        """Sends the start and the duration of the load to whoever connects, until this process exits."""
        listener = socket.create_server(("", SCHEDULE_PORT))

        def serve_schedule():
            while True:
                with suppress(OSError), listener.accept()[0] as connection:
                    connection.sendall(json.dumps(schedule).encode())

        threading.Thread(target=serve_schedule, daemon=True).start()

    def fetch_schedule(self):
        """Waits for the subscriber's `publish_schedule`."""
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with suppress(OSError), socket.create_connection((self.options.hosts[-1], SCHEDULE_PORT), 2) as connection:
                return json.load(connection.makefile())
            time.sleep(POLL_SECONDS)
        raise SystemExit(f"the load did not start in {START_TIMEOUT_SECONDS} s")
