#!/usr/bin/env bash
# retention.sh: what ages and departures cost one part, with retention off, of 90 days, and of a minute.
source "$(dirname "$0")/../common.sh"
build core
for seconds in 0 7776000 60; do
  pinned dev.tercet.experiments.core.RetentionCost "$seconds"
done
