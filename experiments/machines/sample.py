#!/usr/bin/env python3
"""Prints a line of JSON every 5 s while a node runs, with the time and those of its readings that have changed."""
import argparse
import json
import os
import re
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

EVERY_S = 5
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
THREAD_KINDS = {"work": "work-", "turns": "ForkJoinPool", "jit": r"C\d Compiler", "gc": "G1 |GC Thread|VM Thread",
                "network": "rpc-|net-|tunnels"}
# Every node has these for each of the others.
LEFT_OUT = re.compile(r"^tercet_(member|scrub_checked|http_|link_round|clock_skew|buffer_)")

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("pid", type=int)
parser.add_argument("data", type=Path)
parser.add_argument("config", type=Path)
parser.add_argument("name")
arguments = parser.parse_args()
process = Path(f"/proc/{arguments.pid}")
node = next(node for site in json.loads(arguments.config.read_text())["sites"] for node in site["nodes"]
            if node["name"] == arguments.name)
thread_ticks: dict[str, int] = {}
kind_ticks: Counter[str] = Counter()
shard_bytes: dict[Path, int] = {}


def ticks_of(task: Path) -> tuple[str, int]:
    name, rest = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
    return name, sum(map(int, rest.split()[11:13]))


def processors() -> dict[str, float]:
    for task in process.glob("task/*"):
        with suppress(OSError):
            name, ticks = ticks_of(task)
            kind = next((kind for kind, names in THREAD_KINDS.items() if re.match(names, name)), "other")
            kind_ticks[kind] += ticks - thread_ticks.get(task.name, 0)
            thread_ticks[task.name] = ticks
    user, nice, system, _, _, irq, soft, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    totals = {"node": ticks_of(process)[1], "machine": user + nice + system + irq + soft,
              "kernel": system + irq + soft, "stolen": steal}
    return {f"cpu_{kind}": ticks / TICKS_PER_S for kind, ticks in (totals | kind_ticks).items()}


def disks() -> dict[str, float]:
    rows = [row for row in map(str.split, Path("/proc/diskstats").read_text().splitlines())
            if re.fullmatch(r"[sv]d[a-z]|nvme\d+n\d+", row[2])]
    columns = {"reads": (3, 1), "read_bytes": (5, 512), "read_ms": (6, 1), "written_bytes": (9, 512),
               "disk_busy_ms": (12, 1)}
    return {name: unit * sum(int(row[column]) for row in rows) for name, (column, unit) in columns.items()}


def network() -> dict[str, float]:
    """Of the busiest device, since a tunnel's bytes are counted on two."""
    return {"sent_bytes": max(int(path.read_text()) for path in Path("/sys/class/net").glob("*/statistics/tx_bytes")
                              if path.parts[-3] != "lo")}


def files() -> dict[str, float]:
    """A shard's file has a new name after each rewrite."""
    present = {path: path.stat().st_size for path in arguments.data.glob("files/**/shards/*")
               if re.fullmatch(r"\d+-\d+", path.name)}
    shard_bytes.update(present)
    return {"file_bytes": sum(present.values()), "rewritten_bytes": sum(shard_bytes.values()),
            "resident_bytes": int((process / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")}


def metrics() -> dict[str, float]:
    with urllib.request.urlopen(f"http://{node['host']}:{node['http_port']}/metrics", timeout=EVERY_S / 2) as reply:
        pairs = [line.rsplit(" ", 1) for line in reply.read().decode().splitlines()
                 if line.startswith(("tercet_", 'jvm_memory_used_bytes{area="heap"')) and not LEFT_OUT.search(line)]
    return {name.removeprefix("tercet_").replace('"', ""): float(value) for name, value in pairs}


last: dict[str, float] = {}
while process.exists():
    began = time.time()
    now: dict[str, float] = {}
    for read in (processors, disks, network, files, metrics):
        with suppress(OSError):
            now |= read()
    print(json.dumps([began, {name: value for name, value in now.items() if last.get(name) != value}]), flush=True)
    last |= now
    time.sleep(EVERY_S - time.time() % EVERY_S)
