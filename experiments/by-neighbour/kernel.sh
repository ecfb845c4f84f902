#!/usr/bin/env bash
# kernel.sh [WORKLOAD:RECORDS]...: the old kernel alone: its rate as one slice, its time to reload, and its growth.
source "$(dirname "$0")/../common.sh"
build by-neighbour
for stream in ${*:-carrier:40000000}; do
  record "${stream%:*}" "${stream#*:}"
  pinned dev.tercet.experiments.neighbour.KernelRate "$scratch/records" "$(taskset -c "$cores" nproc)"
  pinned -Xms3g -Xmx3g dev.tercet.experiments.neighbour.Reload "$scratch/records" 1 4 2 16
done
pinned -Xms1g -Xmx1g -XX:+AlwaysPreTouch dev.tercet.experiments.neighbour.Growth "${EDGES:-300000000}" 6
