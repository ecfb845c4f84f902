#!/usr/bin/env bash
# Runs one node without TLS or tokens. RESULTS gets its log, its process id and what sample.py notes.
#   node.sh RELEASE CONFIG NAME DATA RESULTS [OPTION...]
set -euo pipefail
release=$1 config=$2 name=$3 data=$4 results=$5
mkdir -p "$data" "$results"
"$release/bin/tercet" node --insecure --config "$config" --name "$name" --data "$data" "${@:6}" >>"$results/$name.log" 2>&1 &
echo $! >"$results/$name.pid"
"$(dirname "$0")/sample.py" $! "$data" "$config" "$name" >>"$results/$name.samples"
