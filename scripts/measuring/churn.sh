#!/usr/bin/env bash
# Shows that memory and disk stay flat under churn while one region is away for good.
#
#     scripts/measure churn [MINUTES] [FIRST_PORT]      # needs redis-benchmark; Linux only
#
# The data stays the same size, but keys, jobs, WB.ONCE ids and connections keep coming and going.
set -euo pipefail
minutes=${1:-30} port=${2:-7000}
cd "$(dirname "$0")/../.."
source scripts/measuring/scratch.sh

"$waybill" local up --dir "$dir" --port "$port" --detach >/dev/null
"$waybill" local fault --dir "$dir" kill ap >/dev/null
load=(bench mixed --nodes "$dir/nodes.json" --only "us-east,us-west,eu" --quiet --keys 20000
    --rate 8000 --writes 30 --connections 300 --hot-queue 2000 --workers 600)
"$waybill" "${load[@]}" --preload only
"$waybill" "${load[@]}" --preload no --duration $((minutes * 60)) >"$dir/report" &
bench=$!
once=(-p "$port" -n 2000000000 -r 2000000000 WB.ONCE __rand_int__ SET gone:__rand_int__ x PX 5000)
# redis-benchmark stops at the first error, and about once a minute it draws an id twice. The
# timeout ends the last one after this script has gone.
churn() { while :; do timeout 60 redis-benchmark "$@" "${once[@]}" >/dev/null 2>&1 || sleep 0.1; done; }
churn -c 100 &
churn -c 5 -k 0 &

pid=$(redis-cli -p "$port" INFO server | tr -d '\r' | sed -n 's/^process_id://p')
pid=${pid:-$(grep -o '"pid": *[0-9]*' "$dir/nodes.json" | head -1 | tr -dc 0-9)}
kib() { du -ck "$@" 2>/dev/null | tail -1 | cut -f1; }
info() { redis-cli -p "$port" INFO everything | tr -d '\r' | sed -n "s/^$1://p"; }
files=$dir/data/us-east-0/shard-0
echo "us-east-0, sampled every second; the low and the high of each minute, in MiB"
printf '%6s%14s%14s%14s%14s%14s%11s%11s\n' minute memory data disk checkpoint log unclaimed once-ids
for minute in $(seq "$minutes"); do
    end=$((SECONDS + 60))
    while ((SECONDS < end)); do
        echo "$(awk '/VmRSS/ { print $2 }' "/proc/$pid/status")" "$(($(info used_memory_dataset) / 1024))" \
            "$(kib "$files")" "$(kib "$files"/{pack-*,manifest})" "$(kib "$files"/log-*)"
        sleep 1
    done | awk -v minute="$minute" '
        { for (i = 1; i <= 5; i++) { if (NR == 1 || $i < low[i]) low[i] = $i; if ($i > high[i]) high[i] = $i } }
        END { printf "%6d", minute; for (i = 1; i <= 5; i++) printf "%8d-%-5d", low[i] / 1024, high[i] / 1024 }'
    printf '%11d%11d\n' "$(info unclaimed)" "$(info once_ids)"
done
wait "$bench" || true
cat "$dir/report"
grep -E 'WARN|ERROR' "$dir"/logs/*.log || echo "No warnings in the logs."
