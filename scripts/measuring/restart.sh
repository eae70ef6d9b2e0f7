#!/usr/bin/env bash
# Times the restart of a lone node that holds 5 GB, from the kill to its first read.
#
#     scripts/measure restart [PORT]      # needs redis-cli, 8 GB of memory, 12 of disk; Linux only
set -euo pipefail
port=${1:-7000}
cd "$(dirname "$0")/../.."
source scripts/measuring/scratch.sh
cd "$dir"
cat >cluster.toml <<END
cluster = "restart"
[[node]]
name = "one"
region = "here"
client = "127.0.0.1:$port"
peer = "127.0.0.1:$((port + 1))"
data = "data"
shards = [0]
END
echo "[{\"name\": \"one\", \"region\": \"here\", \"addr\": \"127.0.0.1:$port\"}]" >nodes.json

start() {
    "$@" ./waybill node --config cluster.toml --name one 2>>log &
    node=$!
    until redis-cli -p "$port" DBSIZE 2>/dev/null | grep -q '^[0-9]'; do
        kill -0 "$node"
        sleep 0.05
    done
}
./waybill form --config cluster.toml --name one >/dev/null
start env
./waybill bench mixed --quiet --keys 660000 --preload only
for cores in "$(nproc)" 2 "$(nproc)" 2; do
    kill -KILL "$node"
    wait "$node" 2>/dev/null || true
    # Drops these files, and no others, from the page cache.
    for file in data/shard-0/*; do dd if="$file" iflag=nocache count=0 status=none; done
    began=$(date +%s%3N)
    start taskset -c "0-$((cores - 1))"
    echo "$cores cores: $(redis-cli -p "$port" DBSIZE) keys after $(($(date +%s%3N) - began)) ms"
done
grep "read the disk" log | tail -4
