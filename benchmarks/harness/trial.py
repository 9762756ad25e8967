"""One run of `spillway load` against a started system, with faults and CPU accounting."""

import json
import os
import re
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass

from .processes import ProcessTable, format_cpu_list
from .statements import parse_schema_options
from .systems import SPILLWAY, UDF_JAR, create_load_java_options

SAMPLE_INTERVAL_SECONDS = 0.5

# This long after the last event, the oracle may also use the system's spare CPUs.
UNPIN_DELAY_SECONDS = 2.5


@dataclass
class Sample:
    """The CPU time so far by role, and the system's memory, at one second of the run."""

    second: float
    cpu_seconds: dict
    resident_bytes: int


@dataclass
class Trial:
    """`report` is the JSON report; `cpu_cost` maps roles to CPU-seconds per million events.

    `burst_cores` has the cores that the system and the load used during the last burst's hold.
    """

    text: str
    report: dict
    cpu_cost: dict
    load_cpu_cost: float
    burst_cores: dict
    peak_resident_bytes: int
    fault_table: str = ""
    condition_lines: tuple = ()

    def is_exact(self):
        return self.report["check"]["exact"]

    def format_summary(self):
        summary = self.text.splitlines()[-1]
        if not self.cpu_cost:
            return summary
        return f"{summary} cpu_s_per_million={sum(self.cpu_cost.values()):.2f}"

    def format_report(self):
        lines = self.text.splitlines()[:-1]
        if self.cpu_cost:
            roles = ", ".join(f"{role} {cost:.2f}" for role, cost in self.cpu_cost.items())
            lines.append(f"CPU-seconds per million events: {roles} (load {self.load_cpu_cost:.2f})")
        lines += self.condition_lines
        if self.fault_table:
            lines += ["", self.fault_table]
        return "\n".join([*lines, self.format_summary()])

    def write_report(self, directory):
        (directory / "report.txt").write_text(self.format_report() + "\n")


def parse_start_line(line):
    """Returns the Unix time of second 0 and the duration in seconds, or None for another line."""
    match = re.match(r"started: \w+ for (\d+) s, .* at Unix time (\S+)", line)
    return match and (float(match[2]), int(match[1]))


def run_load(system, load_cpus, load_arguments, timeline=None, show_progress=False):
    """Runs the load, which writes report.json and report.txt to the system's directory, and returns the samples."""
    report_file = system.directory / "report.json"
    text_file = system.directory / "report.txt"
    report_file.unlink(missing_ok=True)
    command = ["taskset", "-c", format_cpu_list(load_cpus), SPILLWAY, "load", *load_arguments]
    command += ["--report", report_file, *system.get_load_arguments()]
    with text_file.open("w") as text:
        load = subprocess.Popen(
            map(str, command),
            env=os.environ | {"SPILLWAY_JAVA_OPTS": create_load_java_options()},
            stdout=text,
            stderr=subprocess.PIPE,
            text=True,
        )
    try:
        samples = _supervise_load(load, system, timeline, show_progress)
    finally:
        load.terminate()
        load.wait()
    if not report_file.exists():
        raise SystemExit(f"spillway load exited with code {load.returncode} and no report")
    return samples


def run_trial(system, load_cpus, load_arguments, timeline=None, show_progress=False):
    """Runs the load. `timeline` maps its start to pairs of a Unix time and a function to call then."""
    arguments = ["--workload", system.workload, "--udf-jar", UDF_JAR, *load_arguments]
    samples = run_load(system, load_cpus, arguments, timeline, show_progress)
    report = json.loads((system.directory / "report.json").read_text())
    cpu_cost = _compute_cpu_cost(report, samples, parse_schema_options(load_arguments).tables)
    load_cpu_cost = cpu_cost.pop("load", 0)
    peak_bytes = max((sample.resident_bytes for sample in samples), default=0)
    burst_cores = _compute_burst_cores(report["spec"]["rates"], samples)
    trial = Trial((system.directory / "report.txt").read_text(), report, cpu_cost, load_cpu_cost, burst_cores, peak_bytes)
    trial.write_report(system.directory)
    return trial


def _supervise_load(load, system, timeline, show_progress):
    """Injects the faults, and returns the samples until the exit."""
    for line in load.stderr:
        if show_progress or not line.startswith("started"):
            sys.stderr.write(line)
        if schedule := parse_start_line(line):
            break
    else:
        load.wait()
        return []
    faults = timeline(schedule[0]) if timeline else []
    start = time.monotonic()
    has_exited = threading.Event()

    def forward_progress():
        for line in load.stderr:
            if show_progress or line.startswith("error"):
                sys.stderr.write(line)
            if line.startswith("checking") and not has_exited.wait(UNPIN_DELAY_SECONDS):
                _add_cpus(load.pid, system.get_spare_cpus())

    def inject_fault(epoch_seconds, fault):
        if not has_exited.wait(epoch_seconds - time.time()):
            fault()

    threading.Thread(target=forward_progress, daemon=True).start()
    samples = []
    with ThreadPoolExecutor(len(faults) + 1) as pool:
        injections = [pool.submit(inject_fault, *fault) for fault in faults]
        try:
            while load.poll() is None:
                table = ProcessTable()
                seconds = system.measure_cpu_seconds(table)
                seconds["load"] = table.get_own_seconds(load.pid)
                samples.append(Sample(time.monotonic() - start, seconds, system.measure_resident_bytes(table)))
                time.sleep(SAMPLE_INTERVAL_SECONDS - (samples[-1].second % SAMPLE_INTERVAL_SECONDS))
        finally:
            has_exited.set()
    for injection in injections:
        injection.result()
    return samples


def _add_cpus(pid, cpus):
    with suppress(ProcessLookupError):
        cpu_list = format_cpu_list({*os.sched_getaffinity(pid), *cpus})
        subprocess.run(["taskset", "-apc", cpu_list, str(pid)], capture_output=True, check=False)


def _compute_cpu_cost(report, samples, table_count):
    """Divides the CPU time from the end of the warm-up to the last row by the events sent then."""
    if "ALL" not in report["phases"]:
        return {}
    start = int(report["spec"]["rates"]["warm_up_seconds"])
    end = max(window["end_seconds"] + window["delay_millis"] / 1000 for window in report["windows"])
    first, last = (find_sample(samples, second).cpu_seconds for second in (start, end))
    # The report counts the events of one table.
    event_count = table_count * sum(
        second["event_count"] - second["unsent_count"] for second in report["seconds"] if second["second"] >= start
    )
    if event_count == 0:
        return {}
    return {role: (last[role] - first[role]) * 1e6 / event_count for role in last}


def _compute_burst_cores(rates, samples):
    period = rates["ramp_seconds"] + rates["hold_seconds"] + rates["tail_seconds"]
    end = rates["warm_up_seconds"] + rates["lead_seconds"] + rates["burst_count"] * period - rates["tail_seconds"]
    first, last = (find_sample(samples, second) for second in (end - rates["hold_seconds"], end))
    if rates["burst_count"] == 0 or first is last:
        return {}
    duration = last.second - first.second
    cores = {role: (seconds - first.cpu_seconds[role]) / duration for role, seconds in last.cpu_seconds.items()}
    load_cores = cores.pop("load")
    return {"system": sum(cores.values()), "load": load_cores}


def find_sample(samples, second):
    return min(samples, key=lambda sample: abs(sample.second - second))
