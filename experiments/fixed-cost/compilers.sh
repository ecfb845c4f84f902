#!/usr/bin/env bash
# Compares the JVM's options on five nearly idle clusters at once. It needs 32 cores.
set -euo pipefail
cd "$(dirname "$0")/../.."
scaled=-XX:CompileCommand=quiet
for package in org/apache org/eclipse io/netty com/fasterxml dev/tercet/{cluster,engine,jvm/calls,jvm/tunnel,bookkeeper} java/util/stream; do
  scaled+=" -XX:CompileCommand=CompileThresholdScaling,$package/*.*,0.05"
done
TERCET_JAVA_OPTS="-Xms512m -Xmx1500m" experiments/fixed-cost/beside.py \
  "usual:.:" \
  "headers:.:-XX:+UseCompactObjectHeaders" \
  "C1:.:-XX:TieredStopAtLevel=1" \
  "early:.:-XX:Tier4InvocationThreshold=600 -XX:Tier4MinInvocationThreshold=200 -XX:Tier4CompileThreshold=2000" \
  "mixed:.:-XX:+UnlockDiagnosticVMOptions -XX:-DisplayVMOutput -XX:CompilerDirectivesFile=$PWD/experiments/fixed-cost/first-tier-only.json $scaled" \
  --after 60 130 200
