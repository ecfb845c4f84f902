#!/usr/bin/env bash
# Drives one site through several steps of load. Each goes on with the stream where the last one ended.
#   steps.sh RELEASE CONFIG SITE RESULTS START_MS 'OPTIONS OF THE FIRST STEP' [SECONDS 'OPTIONS']...
# Drivers that are given the same START_MS begin each step together, 15 s after the last should have ended.
# A later call with the same RESULTS continues the stream too.
set -euo pipefail
release=$1 config=$2 site=$3 results=$4 start=$5 first=$6
shift 6
mkdir -p "$results"
step=$(find "$results" -name "$site-*.jsonl.gz" | wc -l)
for ((; $# > 0; step++)); do
  stream=$first
  if ((step > 0)); then stream="--continue $results/$site-$((step - 1)).jsonl.gz"; fi
  read -ra options <<<"$stream $2"
  "$release/bin/tercet" load -c "$config" --site "$site" --start-at "$start" --seconds "$1" "${options[@]}" \
    --history "$results/$site-$step.jsonl.gz" >"$results/$site-$step.log" 2>&1
  start=$((start + 1000 * ($1 + 15)))
  shift 2
done
