#!/bin/sh
# Runs every fuzzer side by side, for so many seconds each. Fails if any finds something.
set -eu
cd "$(dirname "$0")"
seconds=$1

# The fuzzers test the versions of the dependencies that are shipped.
cp ../Cargo.lock .
cargo +nightly fuzz build --fuzz-dir . -O --debug-assertions
targets=$(cargo run --quiet --no-default-features --example seed)
mkdir -p logs

pids=
for target in $targets; do
    # No input is over 16 KiB, so nothing has a reason to allocate 4 MiB at once.
    cargo +nightly fuzz run --fuzz-dir . -O --debug-assertions "$target" -- -max_total_time="$seconds" \
        -max_len=16384 -malloc_limit_mb=4 -rss_limit_mb=2048 -timeout=10 >"logs/$target" 2>&1 &
    pids="$pids $!"
done

status=0
for pid in $pids; do wait "$pid" || status=1; done
for target in $targets; do
    printf '%-10s %s\n' "$target" "$(grep -E 'DONE|^SUMMARY' "logs/$target" || echo "see fuzz/logs/$target")"
done
exit $status
