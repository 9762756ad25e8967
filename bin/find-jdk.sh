# shellcheck shell=bash
# Sourced by the other scripts. export_jdk sets JAVA_HOME to a JDK 25, or exits with one line.

readonly JDK_VERSION=25

is_required_jdk() {
  [[ -x $1/bin/javac ]] && grep -qs "^JAVA_VERSION=\"${JDK_VERSION}[.\"-]" "$1/release"
}

# Installs the conda-forge package $2 into the directory $1. Fails without micromamba or conda.
create_conda_environment() {
  local installer
  installer=$(command -v micromamba || command -v conda) || return
  echo "Installing $2 from conda-forge into $1" >&2
  "$installer" create --yes --quiet --prefix "$1" --override-channels --channel conda-forge "$2" >&2
}

export_jdk() {
  local conda_prefix=${XDG_CACHE_HOME:-$HOME/.cache}/spillway/jdk-$JDK_VERSION
  local default_java candidate
  default_java=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${default_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    "$HOME"/.sdkman/candidates/java/* "$HOME"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home "$conda_prefix/lib/jvm"; do
    if is_required_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  create_conda_environment "$conda_prefix" "openjdk=$JDK_VERSION" || true
  if ! is_required_jdk "$conda_prefix/lib/jvm"; then
    echo "error: Spillway needs JDK $JDK_VERSION: install one, such as Temurin $JDK_VERSION, and set JAVA_HOME to it" >&2
    exit 1
  fi
  export JAVA_HOME=$conda_prefix/lib/jvm
}

require_maven() {
  if ! command -v mvn >/dev/null; then
    echo "error: building Spillway needs Apache Maven 3.8 or newer: install it so that mvn is on PATH" >&2
    exit 1
  fi
}
