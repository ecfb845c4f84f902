# Sourced by the other scripts: sets JAVA_HOME to a JDK 25.0.3 or newer, or says how to get one.

# Before 25.0.3, a virtual thread can miss its wake-up and hang (JDK-8369227).
is_jdk_25() {
  local feature update
  [ -x "$1/bin/java" ] && [ -r "$1/release" ] || return 1
  IFS=. read -r feature _ update _ <<<"$(sed -n 's/^JAVA_VERSION="\([0-9.]*\).*/\1/p' "$1/release")"
  [ "${feature:-0}" -gt 25 ] || { [ "${feature:-0}" -eq 25 ] && [ "${update:-0}" -ge 3 ]; }
}

find_jdk() {
  local home on_path=
  if command -v java >/dev/null; then
    on_path=$(dirname "$(dirname "$(readlink -f "$(command -v java)")")")
  fi
  for home in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if [ -n "$home" ] && is_jdk_25 "$home"; then
      export JAVA_HOME=$home
      return 0
    fi
  done
  return 1
}

require_jdk() {
  find_jdk && return
  cat >&2 <<'TEXT'
tercet: no JDK 25.0.3 or newer was found in JAVA_HOME, on the PATH or in the usual folders. Get one with either of
    sudo apt install openjdk-25-jdk-headless     (Debian 13, Ubuntu 24.04 and later)
    https://adoptium.net/temurin/releases/?version=25     (unpack it, and set JAVA_HOME)
TEXT
  exit 1
}

maven() {
  if ! command -v mvn >/dev/null; then
    echo "tercet: building needs Maven. Get it with 'sudo apt install maven', or from https://maven.apache.org" >&2
    exit 1
  fi
  MAVEN_OPTS="--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Djansi.passthrough=true ${MAVEN_OPTS:-}" \
    mvn --batch-mode --no-transfer-progress "$@"
}
