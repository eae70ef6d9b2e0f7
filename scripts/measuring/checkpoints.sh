#!/usr/bin/env bash
# The slowest pop while nodes of 2 GB write checkpoints, restart, and are rebuilt from an empty disk.
#
#     scripts/measure checkpoints [FIRST_PORT]      # needs redis-benchmark, 12 GB of memory, 18 of disk
#
# Half of the data is one list of 10 million items, which keeps changing; half is keys, all of whose
# slots keep changing. So every checkpoint writes everything, and a small log makes them frequent.
# LOG_SIZE="1 GiB" runs it with the default log instead.
set -euo pipefail
port=${1:-7000}
cd "$(dirname "$0")/../.."
source scripts/measuring/scratch.sh

"$waybill" local up --dir "$dir" --port "$port" --detach --set "storage.log_size = '${LOG_SIZE:-256 MiB}'" >/dev/null
load=(bench mixed --nodes "$dir/nodes.json" --only "us-east,us-west,ap" --quiet --keys 130000 --uniform
    --rate 6000 --writes 50 --connections 300 --hot-queue 10000 --workers 3000)
"$waybill" "${load[@]}" --preload only
items=$(printf "%0100d " $(seq 100))
# shellcheck disable=SC2086
redis-benchmark -p "$port" -n 100000 -c 10 -P 20 RPUSH long $items >/dev/null
echo "The list has $(redis-cli -p "$port" LLEN long) items."
redis-benchmark -p "$port" -n 2000000000 -c 10 LMOVE long long LEFT RIGHT >/dev/null 2>&1 &

echo "The load starts at $(date -u +%T)."
"$waybill" "${load[@]}" --preload no --duration 160 \
    --fault '70:kill eu' --fault '80:start eu' \
    --fault '110:kill eu' --fault '115:wipe eu' --fault '120:start eu'
grep -h "wrote a checkpoint" "$dir/logs/us-east-0.log"
grep -E "read the disk|no data here|peer's state|will try again|opened" "$dir/logs/eu-0.log"
