#!/usr/bin/env bash
# Runs one node without TLS or tokens, and notes its processor time and disk reads every 5 s in RESULTS/usage.
#   node.sh RELEASE CONFIG NAME DATA RESULTS [OPTION...]
set -euo pipefail
release=$1 config=$2 name=$3 data=$4 results=$5
mkdir -p "$data" "$results"
sysctl -qp "$(dirname "$0")/../../deploy/sysctl.conf" || true
"$release/bin/tercet" node --insecure --config "$config" --name "$name" --data "$data" "${@:6}" >>"$results/node.log" 2>&1 &
node=$!
while [ -d /proc/$node ]; do
  ticks=$(awk '{print $14 + $15}' /proc/$node/stat)
  reads=$(awk '$3 ~ /^([sv]d[a-z]|nvme[0-9]+n[0-9]+)$/ {sum += $4} END {print sum + 0}' /proc/diskstats)
  echo "$(date +%s.%3N) $ticks $reads" >>"$results/usage"
  sleep 5
done
