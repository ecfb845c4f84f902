#!/usr/bin/env bash
# Drives one site through one step of load. A later call with the same RESULTS goes on where the last one ended.
#   step.sh RELEASE CONFIG SITE RESULTS [OPTION OF LOAD...]
set -euo pipefail
release=$1 config=$2 site=$3 results=$4
mkdir -p "$results"
# A step that is asked for early waits for the one before it.
exec 9>"$results/$site.lock"
flock 9
step=$(find "$results" -name "$site-*.jsonl.gz" | wc -l)
# The driver needs a few seconds to draw its graph, and would otherwise begin with a burst.
options=(--start-at $(($(date +%s) + 7))000 "${@:5}")
if ((step > 0)); then options+=(--continue "$results/$site-$((step - 1)).jsonl.gz"); fi
"$release/bin/tercet" load -c "$config" --site "$site" "${options[@]}" --history "$results/$site-$step.jsonl.gz" \
  >"$results/$site-$step.out" 2>&1
