#!/usr/bin/env bash
# Builds a checkout, and lays it out like a release, to be copied to the machines.
#   pack.sh CHECKOUT FOLDER
set -euo pipefail
"$1/bin/tercet" --version
rm -rf "$2"
mkdir -p "$2/bin" "$2/lib"
cp "$1"/bin/{tercet,jdk.sh} "$2/bin"
tr : '\n' <"$1/build/current/classpath" | xargs cp -t "$2/lib"
