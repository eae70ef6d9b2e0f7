#!/usr/bin/env bash
# Runs one load against this checkout, an older commit, and Redis with WAIT 2, all behind the same
# delays, in turn and several times over. Prints a table of every run, and draws a plot.
#
#   scripts/measure compare [BENCH ARGUMENTS]        default: hot-queue --closed
#
#   BASELINE  the older commit, a program built from it, or "none"    default: 3a91789
#   ROUNDS    runs of each system            default: 3
#   RTT       as for `waybill local up`      default: its default table
#   JITTER    as for `waybill local up`      default: 0
#   PORT      the first of 30 free ports     default: 7000
#   OUT       where the results go           default: target/compare
set -euo pipefail
cd "$(dirname "$0")/../.."
source scripts/install.sh
need redis-server redis-server
install_needed

[ $# -gt 0 ] || set -- hot-queue --closed
baseline=${BASELINE:-3a91789}
out=${OUT:-target/compare}
mkdir -p "$out"
out=$(realpath "$out")
waybill=$out/waybill-current
cluster=$out/cluster

# build SOURCE-FOLDER TARGET-FOLDER PROGRAM
build() {
    cargo build --release --locked -p waybill --manifest-path "$1/Cargo.toml" --target-dir "$2"
    cp "$2/release/waybill" "$3"
}

build . "${CARGO_TARGET_DIR:-target}" "$waybill"
if [ -x "$baseline" ]; then
    commit=build
    cp "$baseline" "$out/waybill-$commit"
elif [ "$baseline" != none ]; then
    if ! commit=$(git rev-parse --short --verify --quiet "$baseline^{commit}"); then
        echo "There is no commit \"$baseline\". Fetch the whole history, or set BASELINE." >&2
        exit 1
    fi
    if [ ! -x "$out/waybill-$commit" ]; then
        mkdir -p "$out/source-$commit"
        git archive "$commit" | tar -x -C "$out/source-$commit"
        build "$out/source-$commit" "$out/source-$commit/target" "$out/waybill-$commit"
        rm -rf "$out/source-$commit"
    fi
fi

stop_cluster() {
    [ ! -f "$cluster/local.json" ] || "$waybill" local down --dir "$cluster"
    rm -rf "$cluster"
}
trap stop_cluster EXIT

# The generator and the proxy are always this checkout's, so only the servers differ.
# measure NAME [ARGUMENTS FOR local up] -- [ARGUMENTS FOR bench]
runs=()
status=0
measure() {
    local name=$1 record=$out/run-${#runs[@]}.json up=()
    shift
    while [ "$1" != -- ]; do up+=("$1") && shift; done
    shift
    printf '\n== %s, round %d\n' "$name" "$round"
    stop_cluster
    rm -f "$record"
    "$waybill" local up --dir "$cluster" --detach --port "${PORT:-7000}" \
        ${RTT:+--rtt "$RTT"} --jitter "${JITTER:-0}" "${up[@]}" >/dev/null
    # A run that breaks a promise is still shown, and marked.
    "$waybill" bench "$@" --nodes "$cluster/nodes.json" --quiet --record "$record" || status=1
    runs+=("$name=$record")
}

redis="Redis $(redis-server --version | sed -E 's/.* v=([0-9]+\.[0-9]+).*/\1/') WAIT 2"
for round in $(seq "${ROUNDS:-3}"); do
    measure "Waybill" -- "$@"
    [ "$baseline" = none ] || measure "Baseline" --program "$out/waybill-$commit" -- "$@"
    # Which of these two is faster depends on the machine and the load, so Redis gets both.
    measure "$redis" --redis -- "$@" --wait 2
    measure "$redis, 4 I/O threads" --redis \
        --set 'io-threads 4' --set 'io-threads-do-reads yes' -- "$@" --wait 2
done

echo
"$waybill" bench compare "${runs[@]}" --plot "$out/compare.svg" | tee "$out/compare.md"
printf '\nThe plot is %s\n' "$out/compare.svg"
exit "$status"
