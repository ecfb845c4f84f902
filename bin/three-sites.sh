# Sourced by scripts that fill a local cluster of three sites, or restart its nodes under load. It needs curl and jq.
# The script sets root, and for the functions from `step` on also work, cluster, and the launchers old and new.
# shellcheck disable=SC2154,SC2034

three_sites() {
  jq '.sites |= [.[:3][] | del(.nodes)] | [.sites[].name] as $kept | .links |= map(select(.between - $kept == [])) | del(.settings)' \
    "$root/deploy/five-sites.json"
}

# calls FIRST PEOPLE RECORDS: random records among people of three homes.
calls() {
  awk -v first="$1" -v people="$2" -v records="$3" 'function number(p) {
      p = int(rand() * people); return sprintf("%d%09d", p % 3 ? (p % 3 == 1 ? 47 : 34) : 12, first + p)
    } BEGIN { srand(first); while (records--) print number() "," number() }'
}

# api CLUSTER PATH [OPTION OF CURL...]
api() {
  curl -sS --fail-with-body -H "Authorization: Bearer $(jq -r .token "$1/cluster.json")" "${@:3}" \
    "$(jq -r '.nodes[0].url' "$1/cluster.json")$2"
}

# table CLUSTER NAME [COLUMNS]: the first columns of an export, three by default, sorted.
table() {
  local cursor=0/1
  while [ "$cursor" != null ]; do
    api "$1" "/v1/export/$2?cursor=$cursor" >page.json
    jq -r ".rows[][:${3:-3}] | @csv" page.json
    cursor=$(jq -r .next page.json)
  done | sort
}

step() { echo "== ${SECONDS}s: $*"; }
fails_with() { local said; ! said=$("${@:2}" 2>&1) && grep "$1" <<<"$said"; }
whole() { "$new" status -c "$cluster" --wait --timeout 5m >/dev/null; }
stop() {
  local pid
  pid=$(jq --arg name "$2" '.nodes[] | select(.name == $name).pid' "$cluster/cluster.json")
  kill "-$1" "$pid"
  while grep -qs . "/proc/$pid/cmdline"; do sleep 0.1; done
}
refusals() {
  curl -sS ${authorities:+--cacert "$authorities"} "$(jq -r --arg name "$1" '.nodes[] | select(.name == $name).url' "$cluster/cluster.json")/metrics" |
    awk '/^tercet_ingest_failures_total.*refused/ { sum += $2 } END { print sum + 0 }'
}
roll() {
  for node in "${@:3}"; do
    before=$(refusals "$node")
    stop "$2" "$node"
    stopped=$SECONDS
    "$1" cluster start "$cluster" "$node" --wait >/dev/null
    whole
    echo "$node had refused $before attempts, was gone at ${stopped}s, and has refused $(refusals "$node") since"
  done
}

# start_cluster [OPTION...]
start_cluster() {
  three_sites >"$work/three.json"
  trap 'jobs -pr | xargs --no-run-if-empty kill || true; "$new" cluster down "$cluster"' EXIT
  "$old" cluster up "$cluster" --topology "$work/three.json" --nodes-per-site 2 --parts 1 --jvm-warm-up 0 "$@" >/dev/null
  mapfile -t nodes < <(jq -r '.nodes[].name' "$cluster/cluster.json")
  whole
}

# start_load RATE SECONDS [OPTION...]. The delays leave out the first 20 s, which pass before it returns.
# The launcher in `driver` sends the load, and by default the old one.
start_load() {
  "${driver:-$old}" load -c "$cluster" --analysts 3 --producers 4 --rate "$1" --seconds "$2" --warm-up 20 --history "$work/run.jsonl.gz" "${@:3}" \
    >"$work/load.txt" 2>&1 &
  load=$!
  SECONDS=0
  sleep 20
}

check_load() {
  step "the load must still be running, and then checks every answer"
  kill -0 "$load"
  wait "$load" || { cat "$work/load.txt"; exit 1; }
  grep -E 'records saved|^MILLI|^record to answer|^staleness' "$work/load.txt"
  "$new" verify "$work/run.jsonl.gz"
}
