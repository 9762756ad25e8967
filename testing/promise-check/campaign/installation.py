"""A private copy of the built programs, which a later build of the checkout cannot change."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from .processes import run_command

PACKAGE_DIRECTORY = Path(__file__).resolve().parent
CHECKOUT = PACKAGE_DIRECTORY.parents[2]
SQL_FILES = (
    PACKAGE_DIRECTORY.parent / "schema.sql",
    PACKAGE_DIRECTORY / "large_state/large-state.sql",
    PACKAGE_DIRECTORY / "joins/joins.sql",
)


def build_installation(directory: Path) -> None:
    """Builds the checkout into `directory`, and sets JAVA_HOME to the JDK used."""
    script = 'source "$0" && export_jdk && echo "$JAVA_HOME"'
    java_home = run_command("bash", "-c", script, CHECKOUT / "bin/find-jdk.sh")
    os.environ["JAVA_HOME"] = java_home.strip()
    projects = ["--projects", "cli,testing/promise-check", "--also-make", "--threads", "1C"]
    build_command = ["mvn", "--batch-mode", "--quiet", *projects, "-Dmaven.test.skip", "package"]
    subprocess.run(build_command, cwd=CHECKOUT, stdout=sys.stderr, check=True)
    shutil.copytree(CHECKOUT / "bin", directory / "bin")
    shutil.copytree(CHECKOUT / "cli/target/lib", directory / "lib")
    shutil.copytree(CHECKOUT / "testing/promise-check/target/lib", directory / "check/lib")
    shutil.copy(CHECKOUT / "testing/promise-check/target/promise-check.jar", directory / "check")
    for file in SQL_FILES:
        shutil.copy(file, directory)
    library = directory / "preload.so"
    run_command("cc", "-O2", "-shared", "-fPIC", "-o", library, PACKAGE_DIRECTORY / "preload.c")
