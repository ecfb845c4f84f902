"""Makes the nodes of a local cluster behave like machines on shared hosts, by signals to their processes.

A quota of processor time would hardly slow a node that is mostly idle, so a slow node is stopped and continued every few
milliseconds instead. That is far too brief a silence for anybody to take it for dead. journal/stragglers.md has the figures.
"""
import heapq
import multiprocessing
import os
import random
import signal
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any

# About as long as a busy host lets a virtual core run.
SLICE_S = 0.003
# The stalls of 120 machines together, since T waits for any of them, at the rates that ten rented ones showed. Each kind has
# its number in a second, and the exponent of the Pareto distribution of its lengths. The first is the hosts' and the
# collectors', and the second the disks'. No signal stops a disk, so those stop the whole node too.
STALLS = ((1.55, 5.0), (0.2, 1.0))
SHORTEST_STALL_S = 0.05
# Twice the longest that was seen.
LONGEST_STALL_S = 1.4

STOPS, CONTINUES, DIES = 1, -1, 0
TROUBLES = ("slow", "stalls", "death")
# In place of those: one node in this many is slow, at every site. See journal/where-time-goes.md.
CROWD, CROWDED_ONE_IN = "crowd", 4

# Seconds from the beginning, the node's name, and what happens to it.
Event = tuple[float, str, int]


@dataclass(frozen=True)
class Hosts:
    # Some of TROUBLES, or CROWD.
    troubles: frozenset[str]
    slow_factor: float
    from_s: int
    seed: int = 1

    def death_s(self, until_s: float) -> float:
        return (self.from_s + until_s) / 2

    def events(self, sites: list[list[str]], until_s: float) -> list[Event]:
        """The last node of a site leads a lane. One in the middle has no role but its parts, like most at a large site."""
        seconds = until_s - self.from_s
        dice = random.Random(f"crowd {self.seed}")
        crowded = [node for site in sites for node in dice.sample(site, len(site) // CROWDED_ONE_IN)]
        streams = {
            CROWD: (event for node in crowded for event in slices(dice, node, self.slow_factor, seconds)),
            "slow": slices(random.Random(f"slices {self.seed}"), sites[0][-1], self.slow_factor, seconds),
            "stalls": stalls(random.Random(f"stalls {self.seed}"), [node for site in sites for node in site], seconds),
            "death": iter([(self.death_s(until_s) - self.from_s, sites[1][(len(sites[1]) - 1) // 2], DIES)]),
        }
        return list(heapq.merge(*(sorted(streams[trouble]) for trouble in self.troubles)))

    @contextmanager
    def trouble(self, nodes: list[dict[str, Any]], start: float, until_s: float) -> Iterator[None]:
        """It takes a process of its own, since a thread would wait for the interpreter for longer than a slice."""
        sites = [[node["name"] for node in nodes if node["site"] == site] for site in dict.fromkeys(node["site"] for node in nodes)]
        # Unlike a process id, such a handle cannot come to mean another process after the node's death.
        handles = {node["name"]: os.pidfd_open(node["pid"]) for node in nodes}
        player = multiprocessing.get_context("fork").Process(
            target=play, args=(self.events(sites, until_s), handles, start + self.from_s), daemon=True)
        player.start()
        try:
            yield
            if player.exitcode:
                raise OSError("the process that troubles the nodes has failed")
        finally:
            player.kill()
            player.join()
            for handle in handles.values():
                send(handle, signal.SIGCONT)
                os.close(handle)


def slices(dice: random.Random, node: str, factor: float, seconds: float) -> Iterator[Event]:
    at = 0.0
    while at < seconds:
        yield at, node, STOPS
        at += dice.uniform(0, 2 * SLICE_S * (factor - 1))
        yield at, node, CONTINUES
        at += SLICE_S


def stalls(dice: random.Random, nodes: list[str], seconds: float) -> Iterator[Event]:
    """The lengths are evenly spaced quantiles, so seeds differ in where and when the stalls come, and not in how bad they are."""
    for per_s, exponent in STALLS:
        count = round(per_s * seconds)
        for rank in range(count):
            at, node = dice.uniform(0, seconds), dice.choice(nodes)
            yield at, node, STOPS
            yield at + min(LONGEST_STALL_S, SHORTEST_STALL_S * (count / (rank + 0.5)) ** (1 / exponent)), node, CONTINUES


def play(events: list[Event], handles: dict[str, int], beginning: float) -> None:
    """Keeps to the timetable, so that being late for one signal does not change the share of time in which a node runs."""
    stops: Counter[str] = Counter()
    for at, node, change in events:
        time.sleep(max(0, beginning + at - time.time()))
        stops[node] += change
        send(handles[node], signal.SIGKILL if change == DIES else signal.SIGSTOP if stops[node] else signal.SIGCONT)


def send(handle: int, what: signal.Signals) -> None:
    with suppress(ProcessLookupError):
        signal.pidfd_send_signal(handle, what)
