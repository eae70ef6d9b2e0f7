# Sourced by the measurements. Builds Waybill and puts it at $waybill, in a new folder $dir, where
# no later build can replace it. On exit, ends the background jobs and any cluster there, and deletes it.

cargo build --release --quiet -p waybill
dir=$(mktemp -d)
waybill=$dir/waybill
cp "${CARGO_TARGET_DIR:-target}/release/waybill" "$waybill"

clean_up() {
    # Under `set -e`, having no job to end would skip the rest.
    set +e
    kill -KILL $(jobs -p) 2>/dev/null
    wait 2>/dev/null
    [ ! -f "$dir/local.json" ] || "$waybill" local down --dir "$dir"
    rm -rf "$dir"
}
trap clean_up EXIT
