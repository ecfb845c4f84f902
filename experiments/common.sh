# Sourced by each experiment's run.sh. Needs Linux, Maven, and JAVA_HOME set to a JDK 25.
set -euo pipefail
experiments=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
cores=${CORES:-0-7}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# build EXPERIMENT
build() {
  mvn -q -B -f "$experiments/pom.xml" -pl "$1" -am -DskipTests package \
    dependency:build-classpath -DincludeScope=runtime -Dmdep.outputFile=target/classpath >&2
  classpath=$experiments/$1/target/classes:$(cat "$experiments/$1/target/classpath")
}

# pinned [JVM FLAG]... CLASS [ARGUMENT]...: every contender gets the same cores, JVM and collector.
pinned() {
  taskset -c "$cores" "${JAVA_HOME:?set JAVA_HOME to a JDK 25}/bin/java" -cp "$classpath" \
    -XX:+UseParallelGC -Xmn512m -XX:+UseTransparentHugePages \
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow "$@"
}

# record WORKLOAD RECORDS: leaves the stream in $scratch/records.
record() {
  pinned dev.tercet.experiments.core.Recorder "$1" "$2" "$scratch/records"
}
