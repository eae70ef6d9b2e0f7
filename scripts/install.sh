# Sourced by the other scripts: name what is needed, then call install_needed.
# shellcheck shell=bash

missing_packages=()

# need PROGRAM DEBIAN-PACKAGE
need() {
    command -v "$1" >/dev/null || missing_packages+=("$2")
}

need_python() {
    need python3 python3
    python3 -c 'import ensurepip' 2>/dev/null || missing_packages+=(python3-venv)
}

# need_rust COMPONENT CARGO-SUBCOMMAND
need_rust() {
    cargo "$2" --version >/dev/null 2>&1 && return
    rustup component add "$1" && return
    echo "Please install Rust's $1, for example from https://rustup.rs, and run this again." >&2
    exit 1
}

# Whether system packages may be installed. With no terminal, or in CI, there is nobody to ask.
may_install() {
    [ -t 0 ] && [ -z "${CI:-}" ] || return 0
    local answer
    read -r -p "Install $* with apt-get? [y/N] " answer
    [[ $answer == [yY]* ]]
}

# Current clients need newer toolchains than some distributions have. CI must not skip any.
# has_version NAME FOUND NEEDED
has_version() {
    printf '%s\n' "$3" "$2" | sort --check=quiet --version-sort && return
    echo "SKIPPED: this example needs $1 $3, and $2 is installed." >&2
    [ -z "${CI:-}" ] || exit 1
    return 1
}

install_needed() {
    [ ${#missing_packages[@]} -eq 0 ] && return
    local apt=(env DEBIAN_FRONTEND=noninteractive apt-get -q)
    [ "$(id -u)" -eq 0 ] || apt=(sudo "${apt[@]}")
    if command -v apt-get >/dev/null && may_install "${missing_packages[@]}" && "${apt[@]}" update &&
        "${apt[@]}" install -y --no-install-recommends "${missing_packages[@]}"; then
        missing_packages=()
        return
    fi
    echo "Please install these, as Debian names them, and run this again: ${missing_packages[*]}" >&2
    exit 1
}

# step COMMAND...: says what runs, and when.
step() {
    printf '\n== %s (at %d s)\n' "$*" "$SECONDS"
    "$@"
}
