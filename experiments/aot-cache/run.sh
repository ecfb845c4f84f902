#!/usr/bin/env bash
# Offers a new local cluster its full load at once, prepared in each of the named ways: cold, aot, warm-up or both.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."

for way; do
  cache= seconds=0
  case $way in aot | both) cache="-XX:AOTCache=$PWD/build/node.aot" ;; esac
  case $way in warm-up | both) seconds=20 ;; esac
  result=$(TERCET_JAVA_OPTS=$cache bin/benchmark --rate 2M --seconds 12 --jvm-warm-up "$seconds" 2>/dev/null | tail -n 1)
  echo "$way: $(grep -oE '"(verified|refusals|busy_cores|visible_ms|ack_ms)":(\{[^}]*\}|[^,]*)' <<<"$result" | xargs)"
done
