#!/usr/bin/env python3
"""Sums up what sample.py noted, in one line for each node. Given several, it adds their mean and their greatest.

Processors are in cores, and traffic in MB/s. Memory is in MB, and the leaders' stages in percent of one leader's time.
Stalls are counted by the hour, and the time that they took is in percent.
"""
import argparse
import gzip
import json
import time
from collections import defaultdict
from pathlib import Path
from statistics import fmean

Figures = dict[str, float]


def read(path: Path, start: float, end: float) -> tuple[Figures, Figures]:
    """Each reading's rise in a second, and its last value. The counters start again when the node does."""
    rise: Figures = defaultdict(float)
    last: Figures = defaultdict(float)
    moments: list[float] = []
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as lines:
        for moment, changed in (json.loads(line) for line in lines if line.endswith("]\n")):
            if moment > end:
                break
            for name in changed.keys() & last.keys() if moments else ():
                rise[name] += max(0, changed[name] - last[name])
            last |= changed
            if moment >= start:
                moments.append(moment)
    return defaultdict(float, {name: value / (moments[-1] - moments[0]) for name, value in rise.items()}), last


def labelled(readings: Figures, metric: str, unit: float) -> Figures:
    return {name.split("=")[-1][:-1]: value / unit for name, value in sorted(readings.items())
            if name.startswith(metric + "{")}


def figures(rise: Figures, last: Figures) -> dict[str, Figures]:
    return {
        "cpu": {name[4:]: rise[name] for name in last if name.startswith("cpu_")},
        "disk": {"kreads": rise["reads"] / 1e3, "ms": rise["read_ms"] / max(1, rise["reads"]),
                 "read": rise["read_bytes"] / 1e6, "written": rise["written_bytes"] / 1e6,
                 "rewritten": rise["rewritten_bytes"] / 1e6, "files_gb": last["file_bytes"] / 1e9,
                 "free_gb": last["disk_free_bytes"] / 1e9, "busy": rise["disk_busy_ms"] / 10, "sent": rise["sent_bytes"] / 1e6},
        "stages": labelled(rise, "leader_seconds_total", 0.01),
        "stalls": labelled(rise, "stall_seconds_count", 1 / 3600),
        "stalled": labelled(rise, "stall_seconds_sum", 0.01),
        "memory": labelled(last, "memory_held_bytes", 1e6) | {
            "resident": last["resident_bytes"] / 1e6,
            "old_heap": labelled(last, "jvm_memory_used_bytes", 1e6).get("G1 Old Gen", 0)},
        "fetched": labelled(rise, "feed_fetched_bytes_total", 1e6),
        "hourly": {name[:-6]: 3600 * value for name, value in sorted(rise.items()) if name.endswith("_total") and value},
    }


def show(name: str, groups: dict[str, Figures]) -> None:
    print(name, " | ".join(" ".join(f"{key}={value:.{2 if value < 10 else 0}f}" for key, value in group.items())
                           for group in groups.values()))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("samples", type=Path, nargs="+")
parser.add_argument("--until", type=float, default=time.time(), help="in seconds since 1970. Default: now")
parser.add_argument("--seconds", type=float, default=60)
parser.add_argument("--show", default="cpu,disk,stages", help="some of cpu, disk, stages, stalls, stalled, memory, fetched and hourly")
arguments = parser.parse_args()

nodes = []
for samples in arguments.samples:
    found = figures(*read(samples, arguments.until - arguments.seconds, arguments.until))
    nodes.append({group: found[group] for group in arguments.show.split(",")})
    show(samples.name.split(".")[0], nodes[-1])
if len(nodes) > 1:
    values = {group: {key: [node[group].get(key, 0) for node in nodes] for some in nodes for key in some[group]}
              for group in nodes[0]}
    show("mean", {group: {key: fmean(each) for key, each in keys.items()} for group, keys in values.items()})
    show("most", {group: {key: max(each) for key, each in keys.items()} for group, keys in values.items()})
