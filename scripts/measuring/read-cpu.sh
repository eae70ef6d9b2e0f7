#!/usr/bin/env bash
# Compares the CPU for a GET of a local key with Redis's: all of the server's threads, heartbeats included.
#
#     scripts/measure read-cpu [ROUNDS] [PORT] [MORE FOR `local up`]     # needs Redis; Linux only
set -euo pipefail
rounds=${1:-5} port=${2:-7000}
cd "$(dirname "$0")/../.."
source scripts/measuring/scratch.sh

"$waybill" local up --dir "$dir" --port "$port" --detach "${@:3}" >/dev/null
node=$(sed -n 's/.*"us-east-0",.*"pid":\([0-9]*\).*/\1/p' "$dir/nodes.json")
redis_port=$((port + 99))
redis-server --port $redis_port --bind 127.0.0.1 --save '' --dir "$dir" >/dev/null &
redis=$!

load() { redis-benchmark -q -r 100000 -d 100 "$@" >/dev/null 2>&1; }
nanos() { awk '{ sum += $1 } END { printf "%.0f", sum }' /proc/"$1"/task/*/schedstat; }
# Arguments: pid, port, requests, and how to send them.
cost() {
    local before=$(nanos "$1")
    load -t get -p "$2" -n "$3" "${@:4}"
    echo $((($(nanos "$1") - before) / $3))
}
summary() { printf '%s\n' "$@" | sort -n | awk '{ at[NR] = $1 / 1000 } END { printf "%.2f (%.2f-%.2f)", at[int((NR + 1) / 2)], at[1], at[NR] }'; }

sleep 1
for at in "$port" $redis_port; do load -t set -p "$at" -n 600000 -c 50 -P 1000; done
sleep 6
for shape in "150000 -c 50" "2000000 -c 50 -P 32" "40000 -c 1"; do
    ours=() theirs=()
    for _ in $(seq "$rounds"); do
        ours+=("$(cost "$node" "$port" $shape)") theirs+=("$(cost $redis $redis_port $shape)")
    done
    echo "${shape#* }: us for a GET, median and range: Waybill $(summary "${ours[@]}"), Redis $(summary "${theirs[@]}")"
done
