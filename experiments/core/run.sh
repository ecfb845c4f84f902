#!/usr/bin/env bash
# run.sh [WORKLOAD:RECORDS]...: the core's rate and memory, with one part on each core, and how evenly the parts work.
source "$(dirname "$0")/../common.sh"
build core
for stream in ${*:-warm:200000000 carrier:100000000 kronecker:16000000 hubs:100000000}; do
  record "${stream%:*}" "${stream#*:}"
  pinned -DknownMb="${KNOWN_MB:-0}" dev.tercet.experiments.core.CoreRate "$scratch/records" "${PARTS:-$(taskset -c "$cores" nproc)}"
done
