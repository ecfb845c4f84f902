#!/usr/bin/env bash
# Kills a node at each of two sites that share a duty, just before the shards' first rewrites, when a waking has the
# most to replay. It needs 32 cores and 40 GB of disk. Run it from the root of a checkout.
set -eu
folder=$(mktemp -d)
trap 'bin/tercet cluster down "$folder/c"; rm -rf "$folder"' EXIT
bin/tercet cluster up "$folder/c" >/dev/null
bin/tercet load -c "$folder/c" --rate 2M --records 450M --seconds 150 --history "$folder/h.jsonl.gz" >"$folder/load" 2>&1 &
sleep 110
bin/tercet cluster kill "$folder/c" oslo-2 madrid-2
wait
grep ' s old' "$folder/load" | tail -n +21 | sed 's/ [0-9,]* records,//; s/ [0-9,]* triangles,//' | head -11
grep staleness "$folder/load"
grep -ho 'whole in [0-9]* ms' "$folder"/c/logs/*
bin/tercet verify --depth sample "$folder/h.jsonl.gz" | tail -1
