#!/usr/bin/env bash
# run.sh [WORKLOAD:RECORDS]...: slices against colour cells. Fails if their counts differ.
source "$(dirname "$0")/../common.sh"
build colour-cells
for stream in ${*:-carrier:10000000 kronecker:2000000}; do
  record "${stream%:*}" "${stream#*:}"
  pinned dev.tercet.experiments.cells.SlicesOrCells "$scratch/records"
done
