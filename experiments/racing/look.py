#!/usr/bin/env python3
"""Explains one run of `bin/suite --keep`: the worst delay of each second's batches, and what the leaders did meanwhile."""
import gzip
import json
import sys
from bisect import bisect_left
from collections import Counter
from itertools import accumulate
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bin"))
import node_samples  # noqa: E402

STRETCH_S = 15
COUNTERS = {
    "race": "graph_races_total", "lost": "graph_races_lost_total", "slow": "slow_node_handovers_total",
    "wake": "graph_wakings_total", "start": "graph_leader_starts_total", "rewind": "graph_rewinds_total"}
STAGES = ("idle", "computing", "exchanging", "applying", "crediting", "logging")

folder = Path(sys.argv[1])
with gzip.open(folder / "load.jsonl.gz") as file:
    lines = [json.loads(line) for line in file]
answers = sorted(line["answer"][2:4] for line in lines if line.get("answer") and line["answer"][0].lower() != "unanswered")
highest = list(accumulate((watermark for _, watermark in answers), max))
batches = [line["batch"] for line in lines if line.get("batch") and line["batch"][4].lower() == "saved"]
start_ms = min(batch[3] for batch in batches)
worst: Counter[int] = Counter()
for _, _, _, due, _, stamp, _, _ in batches:
    second = (due - start_ms) // 1000
    worst[second] = max(worst[second], answers[min(bisect_left(highest, stamp), len(answers) - 1)][0] - due)

print("second | worst delays in 0.1 s |", *COUNTERS, "| leaders, and their % in", *STAGES)
for first in range(0, max(worst), STRETCH_S):
    rise: Counter[str] = Counter()
    for path in (folder / "samples").iterdir():
        rise.update(node_samples.rise(path, start_ms / 1000 + first, start_ms / 1000 + first + STRETCH_S)[0])
    stages = [rise[f"leader_seconds_total{{stage={stage}}}"] for stage in STAGES]
    print(first, "|", *(round(worst[second] / 100) for second in range(first, first + STRETCH_S)), "|",
          *(round(rise[name]) for name in COUNTERS.values()), "|",
          round(sum(stages) / STRETCH_S), *(round(100 * seconds / max(1, sum(stages))) for seconds in stages))
