#!/usr/bin/env bash
# Makes build/node.aot, a JDK AOT cache, from one node's run in a real local cluster under load.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
source bin/jdk.sh
require_jdk
scratch=$(mktemp -d)
trap 'bin/tercet cluster down "$scratch/cluster"; rm -rf "$scratch"' EXIT

bin/tercet cluster up "$scratch/cluster" --jvm-warm-up 0
# Only the first node of the first site is recorded. It is a voter, so it runs all the code that a node can.
bin/tercet cluster kill "$scratch/cluster" oslo-1
TERCET_JAVA_OPTS="-XX:AOTMode=record -XX:AOTConfiguration=$scratch/%p.conf" \
  "$JAVA_HOME/bin/java" -cp "$(cat build/current/classpath)" dev.tercet.cli.Main cluster start "$scratch/cluster" oslo-1
bin/tercet status -c "$scratch/cluster" --wait
(cd "$scratch" && "$OLDPWD/bin/tercet" load -c cluster --rate "${RATE:-500k}" --seconds 45)

# The profile is written when the JVM ends in good order.
pid=$(grep -o '"pid" *: *[0-9]*' "$scratch/cluster/cluster.json" | head -n 1 | tr -dc 0-9)
kill "$pid"
while [ -e "/proc/$pid/exe" ]; do sleep 1; done
"$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  --add-opens=java.base/java.io=ALL-UNNAMED --add-opens=java.base/java.nio=ALL-UNNAMED -XX:+UseG1GC -Xmx3g \
  -XX:AOTMode=create -XX:AOTConfiguration="$scratch/pid$pid.conf" -XX:AOTCache=build/node.aot \
  -cp "$(cat build/current/classpath)" | tail -n 3
ls -l build/node.aot
