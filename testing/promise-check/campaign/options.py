"""The command-line options and prerequisites of the campaign."""

import argparse
import os
import secrets
import shutil
from dataclasses import dataclass
from pathlib import Path

REQUIRED_PROGRAMS = ("cc", "ip", "kcat", "mkfs.ext4", "mount", "mvn", "nft", "nsenter", "unshare")
MIN_LOAD_SECONDS = 60


@dataclass(frozen=True)
class Options:
    """The parsed command line."""

    output_directory: Path
    node_count: int
    seconds: int
    base_rate: int
    large_state_rate: float
    seed: int


def parse_options() -> Options:
    """Returns the options, or exits if they are invalid or a prerequisite is missing."""
    parser = argparse.ArgumentParser(
        description="Runs a cluster on this machine, injects faults under load, and checks every "
        "promise. The defaults need 22 cores. See docs/promise-check.md.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("output_directory", type=lambda text: Path(text).resolve(), help="must not exist")
    add(
        "--nodes",
        dest="node_count",
        type=int,
        choices=range(3, 65),
        default=8,
        metavar="N",
        help="number of nodes, from 3 to 64",
    )
    add("--seconds", type=int, default=660, help="duration of the load")
    add("--base-rate", type=int, default=1800, help="events/s; a burst has 15 times as many")
    add(
        "--large-state-rate",
        type=float,
        default=0.8,
        help="rounds of requests per second, of each producer of long keys or trials",
    )
    add("--seed", type=int, default=secrets.randbelow(10**6), help="of the faults; new each time")
    options = Options(**vars(parser.parse_args()))
    if options.seconds < MIN_LOAD_SECONDS:
        parser.error(f"--seconds must be at least {MIN_LOAD_SECONDS}, got {options.seconds}")
    if min(options.base_rate, options.large_state_rate) <= 0:
        parser.error("--base-rate and --large-state-rate must be positive")
    if os.geteuid() != 0:
        parser.error("network namespaces and loop devices need root")
    if missing_programs := [name for name in REQUIRED_PROGRAMS if not shutil.which(name)]:
        parser.error(f"not on PATH: {', '.join(missing_programs)}")
    return options
