#!/usr/bin/env python3
"""Explains one run of `bin/suite --keep` with TERCET_MILESTONE_LOG=DEBUG: which step made T late, and who was last in it.

It prints the worst epoch of each of the worst stretches, in tenths of a second, and then what the nodes warned of.
"""
import gzip
import json
import sys
from bisect import bisect_left
from collections import defaultdict
from datetime import datetime
from pathlib import Path

STEPS = ("SEALED", "BEGUN", "CLOSED", "TALLIED", "PUBLISHED")
EPOCH_S = 0.25
STRETCH_S = 2
EVENTS = {"counts much more slowly": "slow", "Threads wake": "sheds", "Took over lane": "lane", "made whole": "woke"}

folder, since_s, most = Path(sys.argv[1]), float(sys.argv[2]), int(sys.argv[3])
with gzip.open(folder / "load.jsonl.gz") as file:
    dues = [line["batch"][3] / 1000 for line in map(json.loads, file) if line.get("batch")]
start = min(dues)
tracks: dict[str, dict[str, list[tuple[float, int, str]]]] = defaultdict(lambda: defaultdict(list))
events = []
for log in folder.glob("cluster/logs/*-*.log"):
    node = log.stem[0] + log.stem.split("-")[-1]
    for line in log.read_text().splitlines():
        words = line.split(maxsplit=7)
        if " DEBUG Milestone " in line and (at := datetime.fromisoformat(words[0]).timestamp()) > start - 1:
            tracks[words[3]]["T" if words[3] == "PUBLISHED" else words[7]].append((at, int(words[4]), node))
        events += [(datetime.fromisoformat(words[0]).timestamp() - start, kind, node) for text, kind in EVENTS.items() if text in line]
for step in tracks.values():
    for name, passings in step.items():
        firsts: list[tuple[float, int, str]] = []
        for passing in sorted(passings):
            if not firsts or passing[1] > firsts[-1][1]:
                firsts.append(passing)
        step[name] = firsts


def last(step: str, epoch: int) -> tuple[float, str]:
    places = [(track, bisect_left(track, epoch, key=lambda passing: passing[1])) for track in tracks[step].values()]
    return max(((track[place][0] - epoch * EPOCH_S, track[place][2]) for track, place in places if place < len(track)), default=(0, ""))


worst: dict[int, tuple[float, int]] = {}
for epoch in range(int((start + since_s) / EPOCH_S), int(max(dues) / EPOCH_S) - 4):
    stretch = int((epoch * EPOCH_S - start) / STRETCH_S)
    worst[stretch] = max(worst.get(stretch, (0, 0)), (last("PUBLISHED", epoch)[0], epoch))
print("second:", *STEPS)
for _, epoch in sorted(sorted(worst.values())[-most:], key=lambda one: one[1]):
    print(f"{epoch * EPOCH_S - start:.0f}:", *(f"{10 * late:.0f}{node}" for late, node in (last(step, epoch) for step in STEPS)))
for kind in EVENTS.values():
    print(kind, *[f"{at:.0f}{node}" for at, other, node in sorted(events) if other == kind and at > since_s][:25])
