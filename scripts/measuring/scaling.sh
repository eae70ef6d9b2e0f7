#!/usr/bin/env bash
# Shows what an operation costs a node at 16, 64 and 240 nodes, as far as one machine can.
#
#     scripts/measure scaling [RATE] [PORT] [SETTING...]      # needs about 32 cores; Linux only
#
# Only us-east has clients, with RATE operations a second at each node, so that the load fits. Its
# nodes forward to as many shards as real ones would. Every size gets the same intervals.
#
# SHARDS lists other sizes. "4x15" is fifteen clusters of four shards side by side, which crowd the
# machine's cores and caches as much as one of sixty does.
# Packets are those of the whole machine: the clients', and twice those between regions.
set -euo pipefail
rate=${1:-2000} port=${2:-7000} seconds=8
settings=('tuning.batch_interval="24ms"' 'tuning.turn_interval="4ms"' "${@:3}")
cd "$(dirname "$0")/../.."
source scripts/measuring/scratch.sh

ticks() {
    for pid in $pids; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'
}

packets() {
    awk '$1 == "Tcp:" { sent = $12 } END { print sent }' /proc/net/snmp
}

load() {
    "$waybill" bench --nodes "$dir/$1/nodes.json" --only us-east --quiet mixed --uniform --small-keys \
        --keys $((shards * 10000)) --connections $((shards * 150)) "${@:2}"
}

take_down() {
    for cluster in "$dir"/*/; do
        [ ! -d "$cluster" ] || { "$waybill" local down --dir "$cluster" >/dev/null && rm -r "$cluster"; }
    done
}
trap 'take_down; clean_up' EXIT

for size in ${SHARDS:-4 4x15 16 60}; do
    IFS=x read -r shards copies <<<"$size"
    copies=${copies:-1}
    for copy in $(seq "$copies"); do
        "$waybill" local up --dir "$dir/$copy" --port $((port + (copy - 1) * (30 * shards + 20))) \
            --shards "$shards" --detach "${settings[@]/#/--set=}" >/dev/null &&
            load "$copy" --preload only >/dev/null &
    done
    wait
    pids=$(sed -n 's/.*"us-east",.*"pid":\([0-9]*\).*/\1/p' "$dir"/*/nodes.json)
    for copy in $(seq "$copies"); do
        load "$copy" --preload no --rate $((shards * rate)) --duration $((seconds + 6)) >"$dir/$copy/report" &
    done
    sleep 7
    used=$(ticks) sent=$(packets) operations=$((seconds * copies * shards * rate))
    sleep $seconds
    used=$(($(ticks) - used)) sent=$(($(packets) - sent))
    for job in $(jobs -p); do wait "$job"; done
    echo "$copies x $((shards * 4)) nodes: $((used * 1000000 / $(getconf CLK_TCK) / operations)) us of CPU" \
        "an operation, $((sent * 100 / operations)) packets for 100"
    grep -E '^(read|write|  all)' "$dir/1/report" | head -4
    take_down
done
