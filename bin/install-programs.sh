# shellcheck shell=bash
# Sourced by bin/test, in the repository's root. install_programs puts its arguments on PATH, or exits.

readonly TOOLS_DIRECTORY=$PWD/.tools

get_debian_package() {
  case $1 in
    mvn) echo maven ;;
    chromedriver) echo chromium-driver ;;
    *) echo "$1" ;;
  esac
}

# Fails for a program that conda-forge does not provide.
get_conda_package() {
  case $1 in
    mvn) echo maven ;;
    npm) echo nodejs=22 ;;
    pyflakes3) echo pyflakes ;;
    shellcheck) echo shellcheck ;;
    *) return 1 ;;
  esac
}

install_with_apt() {
  command -v apt-get >/dev/null || return
  local apt=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet=2)
  if ((EUID != 0)); then
    command -v sudo >/dev/null || return
    apt=(sudo "${apt[@]}")
  fi
  echo "Installing $1 with apt-get" >&2
  if [[ -z ${is_apt_updated:-} ]]; then
    "${apt[@]}" update || return
    is_apt_updated=true
  fi
  "${apt[@]}" install --no-install-recommends --no-remove "$(get_debian_package "$1")"
}

install_with_conda() {
  local package
  package=$(get_conda_package "$1") && create_conda_environment "$TOOLS_DIRECTORY/$1" "$package" || return
  [[ $1 != pyflakes3 ]] || ln -s pyflakes "$TOOLS_DIRECTORY/$1/bin/$1"
}

install_programs() {
  local program
  for program; do
    export PATH=$PATH:$TOOLS_DIRECTORY/$program/bin
    if ! { command -v "$program" >/dev/null || install_with_apt "$program" || install_with_conda "$program"; }; then
      echo "error: the tests need $program, and neither apt-get nor conda could install it: put it on PATH" >&2
      exit 1
    fi
  done
}
