"""The command-line options that benchmarks/run, compare and width share."""

import argparse
import os
import signal
import sys
import tempfile
from pathlib import Path

from .processes import parse_cpu_list, split_cpus
from .statements import create_script
from .systems import SQL_FILES, SpillwayCluster

# The one-machine profile gives 8 of 32 cores to the nodes, 18 to the workers and 6 to the load.
SYSTEM_SHARE = 26 / 32
NODE_SHARE_OF_SYSTEM = 8 / 26

STICKY_ARGUMENTS = ["--producers", "4", "--linger-ms", "10"]
STICKY_PROPERTIES = """producer.batch.size=262144
producer.request.timeout.ms=300
producer.partitioner.availability.timeout.ms=0
"""


def add_sticky_option(parser):
    description = "4 producers with 256 KiB batches, whose input jumps from node to node"
    parser.add_argument("--sticky-producers", action="store_true", help=description)


def create_parser(description, default_workload):
    parser = argparse.ArgumentParser(
        description=description,
        epilog="Any other option is passed to `spillway load`.",
        allow_abbrev=False,
    )
    add = parser.add_argument
    if default_workload:
        add("--workload", choices=SQL_FILES, default=default_workload, help="default: %(default)s")
        add("--sql", action="append", default=[], metavar="FILE", help="further statements, for Spillway only")
    add("--nodes", type=int, default=8, metavar="N", help="default: %(default)s")
    add("--max-workers", metavar="N", help="0 turns reshaping off")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a Spillway setting")
    for role in ("node", "worker", "load"):
        default = "default: a share of the CPUs that this process may use"
        add(f"--{role}-cpus", type=parse_cpu_list, metavar="LIST", help=default)
    add("--port-base", type=int, default=19000, metavar="P", help="uses P to P+299; default: 19000")
    add("--output-directory", type=Path, metavar="DIR", help="for reports, logs and the data")
    return parser


def parse_options(parser, system_share=SYSTEM_SHARE, node_share=NODE_SHARE_OF_SYSTEM):
    """Returns the options, with all defaults resolved, and the arguments for `spillway load`.

    If `node_share` is None, the workers' default CPUs are those of the nodes.
    """
    options, load_arguments = parser.parse_known_args()
    system_cpus, load_cpus = split_cpus(sorted(os.sched_getaffinity(0)), system_share)
    if node_share is None:
        node_cpus = worker_cpus = options.node_cpus or system_cpus
    else:
        node_cpus, worker_cpus = split_cpus(system_cpus, node_share)
    options.node_cpus = options.node_cpus or node_cpus
    options.worker_cpus = options.worker_cpus or worker_cpus
    options.load_cpus = options.load_cpus or load_cpus
    directory = options.output_directory or tempfile.mkdtemp(prefix="spillway-benchmark-")
    options.output_directory = Path(directory).resolve()
    print(f"reports and logs: {options.output_directory}", file=sys.stderr)
    # Unwinds the stack, so that the system under test is stopped.
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    return options, load_arguments


def create_spillway(options, directory, load_arguments, zone_count=0):
    directory.mkdir(parents=True, exist_ok=True)
    if (directory / "data").exists():
        raise SystemExit(f"{directory / 'data'} exists; use an empty --output-directory")
    arguments = [argument for setting in options.set for argument in ("--set", setting)]
    script_file = directory / "workload.sql"
    script_file.write_text(create_script(options.workload, load_arguments))
    arguments += [argument for path in (script_file, *options.sql) for argument in ("--sql", path)]
    if options.max_workers is not None:
        arguments += ["--set", f"router.max-workers={options.max_workers}"] if zone_count else ["--max-workers", options.max_workers]
    return SpillwayCluster(
        directory,
        options.workload,
        options.nodes,
        options.node_cpus,
        options.worker_cpus,
        options.port_base,
        arguments,
        zone_count,
    )
