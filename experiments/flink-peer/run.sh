#!/usr/bin/env bash
# run.sh [WORKLOAD:RECORDS]...: the core and the Flink job take turns on each stream. Fails if their answers differ.
source "$(dirname "$0")/../common.sh"
threads=$(taskset -c "$cores" nproc)
build flink-peer
for stream in ${*:-warm:200000000 carrier:100000000 kronecker:16000000}; do
  record "${stream%:*}" "${stream#*:}"
  for _ in $(seq "${ROUNDS:-3}"); do
    # Nodes run with this little inlining (bin/tercet).
    pinned -XX:InlineSmallCode=500 -XX:FreqInlineSize=120 dev.tercet.experiments.core.CoreRate "$scratch/records" "$threads"
    pinned -Dslf4j.internal.verbosity=ERROR dev.tercet.experiments.flink.PeerJob "$scratch/records" "$threads" ${FLINK_OPTIONS:-}
  done | tee "$scratch/results"
  if [ "$(awk '{print $NF}' "$scratch/results" | sort -u | wc -l)" != 1 ]; then
    echo "The answers differ." >&2
    exit 1
  fi
done
