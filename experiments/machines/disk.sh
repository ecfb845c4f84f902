#!/usr/bin/env bash
# Measures the disk under a folder with fio, in about 20 s: writing, and random reads of a page at three depths.
#   disk.sh FOLDER
set -euo pipefail
file=$(mktemp -p "$1")
trap 'rm "$file"' EXIT
run() { fio --name=disk --filename="$file" --size=4G --direct=1 --ioengine=io_uring --output-format=terse "$@"; }
run --rw=write --bs=1M --iodepth=4 --end_fsync=1 | awk -F';' '{printf "writes %d MB/s", $48 * 1.024 / 1000}'
for depth in 1 32 256; do
  run --rw=randread --bs=4k --iodepth=$depth --time_based --runtime=4 |
    awk -F';' -v depth=$depth '{printf "; depth %d: %d reads/s, %d µs, %d%% of a core", depth, $8, $40, $88 + $89}'
done
echo
