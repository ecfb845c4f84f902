#!/usr/bin/env bash
# run.sh [WORKLOAD:RECORDS]...: the whole cluster's graph memory, one slice's rates on six threads, and its growth.
source "$(dirname "$0")/../common.sh"
build core
for stream in ${*:-carrier:40000000}; do
  record "${stream%:*}" "${stream#*:}"
  pinned -Xms2g -Xmx2g -XX:+AlwaysPreTouch dev.tercet.experiments.core.Footprint "$scratch/records" "${SLICES:-4}" 6
  pinned -Xms3g -Xmx3g dev.tercet.experiments.core.Reload "$scratch/records" 1 4 2 16
done
pinned -Xms1g -Xmx1g -XX:+AlwaysPreTouch dev.tercet.experiments.core.Growth "${EDGES:-300000000}" 6
