#!/usr/bin/env python3
"""Shows when half, nine tenths and all of the machines pass each step of an epoch, and why the last ones are last.

It reads the logs of nodes that ran with TERCET_MILESTONE_LOG=DEBUG. Times are in ms from the moment at which the epoch
stopped taking batches, for the typical epoch and for the slowest 1%. The machines' clocks must agree.
Where several replicas do the same work, the first one counts. Only epochs with records count.
"""
import argparse
import gzip
import time
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from statistics import median
from typing import NamedTuple

STEPS = ("SEALED", "BEGUN", "OWN", "CLOSED", "TALLIED", "PUBLISHED")
# Twice the median is well outside the scatter of healthy parts.
UNUSUAL = 2
SLOWEST_EPOCH_S = 60


class Passing(NamedTuple):
    millis: float
    epoch: int
    node: str
    records: int
    own_millis: int


@dataclass
class Track:
    """One lane, part or T at one step. An epoch has passed once it or a later one has."""
    passings: list[Passing] = field(default_factory=list)

    def settle(self) -> None:
        firsts: list[Passing] = []
        for passing in sorted(self.passings):
            if not firsts or passing.epoch > firsts[-1].epoch:
                firsts.append(passing)
        self.passings = firsts

    def of(self, epoch: int) -> Passing | None:
        place = bisect_left(self.passings, epoch, key=lambda passing: passing.epoch)
        return self.passings[place] if place < len(self.passings) else None


Tracks = dict[str, dict[str, Track]]


def milestones(lines: Iterable[str]) -> Iterator[str]:
    """Leaves out those of the scratch cluster on which a node warms up."""
    warming_up = False
    for line in lines:
        if " INFO  WarmUp " in line:
            warming_up = "Warming up" in line
        elif " DEBUG Milestone " in line and not warming_up:
            yield line


def read(logs: list[Path], since_s: float, until_s: float) -> Tracks:
    """What was logged at other times may be of lanes and parts that are gone."""
    tracks: Tracks = defaultdict(lambda: defaultdict(Track))
    for log in logs:
        with gzip.open(log, "rt") if log.suffix == ".gz" else log.open() as lines:
            for words in (line.split(maxsplit=7) for line in milestones(lines)):
                moment, _, _, step, epoch, records, own, who = words
                millis = 1000 * datetime.fromisoformat(moment).timestamp()
                passing = Passing(millis, int(epoch), log.name.split(".")[0], int(records), int(own))
                if since_s <= millis / 1000 <= until_s:
                    tracks[step]["T" if step == "PUBLISHED" else who.strip()].passings.append(passing)
    for track in (track for step in tracks.values() for track in step.values()):
        track.settle()
    return tracks


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def passings_of(tracks: Tracks, epoch: int) -> dict[str, list[Passing]] | None:
    """OWN is when a part would have closed the epoch, had it never waited for its team."""
    found = {step: [passing for track in tracks[step].values() if (passing := track.of(epoch))] for step in STEPS}
    if any(len(found[step]) < len(tracks[step]) for step in STEPS):
        return None
    for part, track in tracks["CLOSED"].items():
        begun, closed = tracks["BEGUN"][part].of(epoch), track.of(epoch)
        if begun and closed and closed.epoch == epoch:
            found["OWN"].append(closed._replace(millis=begun.millis + closed.own_millis))
    return found


def blame(found: dict[str, list[Passing]], before: dict[str, list[Passing]], ended: float) -> tuple[str, str]:
    """The longest stretch of the epoch's way, and the node that was last in it."""
    last = {step: max(found[step]) for step in STEPS}
    busiest = max(found["CLOSED"], key=lambda passing: passing.own_millis)
    more_work = busiest.records > UNUSUAL * median(passing.records for passing in found["CLOSED"])
    slower = busiest.own_millis > UNUSUAL * median(passing.own_millis for passing in found["CLOSED"])
    ready = max(last["SEALED"].millis, min(max(before["CLOSED"]).millis, last["BEGUN"].millis))
    stretches = [
        (last["SEALED"].millis - ended, "a lane's seal", last["SEALED"].node),
        (ready - last["SEALED"].millis, "an earlier epoch", max(before["CLOSED"], key=lambda one: one.own_millis).node),
        (last["BEGUN"].millis - ready, "the records' way to a part", last["BEGUN"].node),
        (last["CLOSED"].millis - last["BEGUN"].millis,
         "a part with more records" if more_work else "a slower part" if slower else "the rounds of a team", busiest.node),
        (last["TALLIED"].millis - last["CLOSED"].millis, "the credits' way to a tally", last["TALLIED"].node),
        (last["PUBLISHED"].millis - last["TALLIED"].millis, "publishing", last["PUBLISHED"].node)]
    return max(stretches)[1:]


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("logs", type=Path, nargs="+")
parser.add_argument("--until", type=float, default=time.time(), help="in seconds since 1970. Default: now")
parser.add_argument("--seconds", type=float, default=60)
parser.add_argument("--epoch-ms", type=int, default=250)
arguments = parser.parse_args()

all_tracks = read(arguments.logs, arguments.until - arguments.seconds, arguments.until + SLOWEST_EPOCH_S)
filled = sorted({passing.epoch for track in all_tracks["CLOSED"].values() for passing in track.passings if passing.records
                 and 0 <= arguments.until - passing.epoch * arguments.epoch_ms / 1000 < arguments.seconds})
epochs = [found for epoch in filled if (found := passings_of(all_tracks, epoch))]
# A lane may keep an epoch open through the next ones, which it then seals together with it.
ends = [arguments.epoch_ms * median(passing.epoch for passing in found["SEALED"]) for found in epochs]

print(f"{len(epochs)} epochs | machines | half, 90%, last of the typical epoch | of the slowest 1%")
for name in STEPS:
    columns = [[quantile([passing.millis - end for passing in found[name]], share) for found, end in zip(epochs, ends)]
               for share in (0.5, 0.9, 1)]
    print(name, len(epochs[0][name]), *(", ".join(f"{quantile(column, share):.0f}" for column in columns)
                                        for share in (0.5, 0.99)), sep=" | ")

delays = [found["PUBLISHED"][0].millis - end for found, end in zip(epochs, ends)]
causes = [(delay, *blame(found, before, end)) for before, found, end, delay in zip(epochs, epochs[1:], ends[1:], delays[1:])]
for title, least in (("all epochs", 0.0), ("the slowest tenth", quantile(delays, 0.9))):
    chosen = [(cause, node) for delay, cause, node in causes if delay >= least]
    print(f"The longest stretch in {title}:")
    for cause, count in Counter(cause for cause, _ in chosen).most_common():
        nodes = Counter(node for other, node in chosen if other == cause).most_common(4)
        print(f"  {100 * count / len(chosen):3.0f}% {cause}:", ", ".join(f"{node} {times}" for node, times in nodes))
