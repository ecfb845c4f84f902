#!/usr/bin/env python3
"""Explains some seconds of one run of `bin/suite --keep` with TERCET_MILESTONE_LOG=DEBUG: FOLDER FROM_S TO_S.

For each half second it prints the slowest acknowledgement, and how late that epoch passed each step that T waits for, in
tenths of a second and with the node that was last. Then it prints what the nodes logged meanwhile.
"""
import gzip
import json
import re
import sys
from bisect import bisect_left
from collections import defaultdict
from datetime import datetime
from pathlib import Path

STEPS = ("SEALED", "BEGUN", "CLOSED", "TALLIED", "PUBLISHED")
SITES = ("oslo", "madrid", "virginia")
EPOCH_S = 0.25

folder, from_s, to_s = Path(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3])
with gzip.open(folder / "load.jsonl.gz") as file:
    batches = [line["batch"] for line in map(json.loads, file) if line.get("batch")]
start = min(batch[3] for batch in batches) / 1000
tracks: dict[str, dict[str, list[tuple[int, float, str]]]] = defaultdict(lambda: defaultdict(list))
events = []
for log in folder.glob("cluster/logs/*-*.log"):
    site, number = log.stem.split("-")
    for line in log.read_text().splitlines():
        words = line.split(maxsplit=7)
        if not re.match(r"\d{4}-\d\d-\d\dT", line) or (at := datetime.fromisoformat(words[0]).timestamp()) < start + from_s:
            continue
        duty = re.search(r"duty=(\d+)", line)
        if words[2] != "Milestone":
            if at < start + to_s:
                text = re.sub(r"(o|m|v)(?:slo|adrid|irginia)-?", r"\1", line.split(maxsplit=3)[3])
                events.append(f"{at - start:.1f} {site[0]}{number} {text[:48]}")
        elif not duty or SITES[int(duty[1])] == site:
            tracks[words[3]]["T" if words[3] == "PUBLISHED" else words[7]].append((int(words[4]), at, site[0] + number))


def first_passing(track: list[tuple[int, float, str]], epoch: int) -> tuple[float, str]:
    return min(((at, node) for _, at, node in track[bisect_left(track, (epoch,)):]), default=(0, ""))


for step in tracks.values():
    for track in step.values():
        track.sort()
print("second: ack", *STEPS)
for epoch in range(2 * round((start + from_s) / EPOCH_S / 2) + 2, int((start + to_s) / EPOCH_S), 2):
    stamp = epoch * EPOCH_S
    ack = max(((batch[6] - batch[3], SITES[batch[0]][0]) for batch in batches if 0 <= stamp - batch[3] / 1000 < 0.5), default=(0, ""))
    lasts = [max(first_passing(track, epoch) for track in tracks[step].values()) for step in STEPS]
    print(f"{stamp - start:.1f}: {ack[0] / 100:.0f}{ack[1]}", *(f"{10 * (at - stamp):.0f}{node}" for at, node in lasts))
print(*sorted(events, key=lambda event: float(event.split()[0])), sep="\n")
