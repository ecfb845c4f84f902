#!/usr/bin/env bash
# run.sh [WORKLOAD:EDGES]...: the same epochs by owner and by neighbour, on one thread. Fails if any credits differ.
source "$(dirname "$0")/../common.sh"
build by-neighbour
trial() {
  echo "$2"
  pinned -Xmx8g $1 dev.tercet.experiments.neighbour.GraphTrial "${graph%:*}" "${graph#*:}" "${@:3}"
}
for graph in ${*:-warm:20000000 carrier:20000000 kronecker:8000000}; do
  for parts in ${PARTS:-1 4 16}; do
    trial "" "Parts: $parts. All in deltas." "$parts" 0 200000 18
    trial "" "Parts: $parts. In files, all cached." "$parts" 1.1 200000 18
  done
  trial "" "Parts: 4. From disk." 4 0.02 1000 600
  trial -Dblocking=true "Parts: 4. From disk, without io_uring." 4 0.02 1000 600
done
