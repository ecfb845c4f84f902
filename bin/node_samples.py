"""Samples the counters of each node of a local cluster, so that a dip in a run can be explained.

Each node gets a file in the form that experiments/machines/usage.py reads.
"""
import json
import re
import threading
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPException
from pathlib import Path
from statistics import median
from typing import Any

EVERY_S = 5
KEPT = re.compile(r"tercet_(stall_seconds|\w+_total\b)")
STALLS = ("process", "collector", "disk")

Readings = dict[str, float]


@contextmanager
def sampling(nodes: list[dict[str, Any]], folder: Path) -> Iterator[None]:
    """Each node has a thread, so that one which stands still costs no other node a sample."""
    finished = threading.Event()
    threads = [threading.Thread(target=sample, args=(node["url"], folder / f"{node['name']}.samples", finished)) for node in nodes]
    folder.mkdir()
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        finished.set()
        for thread in threads:
            thread.join()


def sample(url: str, path: Path, finished: threading.Event) -> None:
    last: Readings = {}
    with path.open("w") as file:
        while not finished.is_set():
            with suppress(OSError, HTTPException), urllib.request.urlopen(f"{url}/metrics", timeout=EVERY_S) as reply:
                pairs = [line.rsplit(" ", 1) for line in reply.read().decode().splitlines() if KEPT.match(line)]
                now = {name.removeprefix("tercet_").replace('"', ""): float(value) for name, value in pairs}
                print(json.dumps([time.time(), dict(now.items() - last.items())]), file=file)
                last = now
            finished.wait(EVERY_S)


def rise(path: Path, begin: float, end: float) -> tuple[Readings, float]:
    """Of each counter, from the last sample before the beginning to the last before the end, and the seconds between those."""
    first: Readings = {}
    last: Readings = {}
    first_at = last_at = 0.0
    for at, changed in map(json.loads, path.read_text().splitlines()):
        if at <= end:
            last, last_at = last | changed, at
        if at <= begin or not first:
            first, first_at = last, at
    return {name: value - first.get(name, 0) for name, value in last.items()}, last_at - first_at


def figures(folder: Path, begin: float, end: float) -> dict[str, str]:
    """A build without some counter gets no figure for it."""
    nodes = [(counters, seconds) for counters, seconds in (rise(path, begin, end) for path in folder.iterdir()) if seconds > 0]

    def each(name: str) -> list[float]:
        return [counters[name] for counters, _ in nodes if name in counters]

    row = {f"{kind} stalls": f"{sum(counts):.0f} in {sum(each(f'stall_seconds_sum{{of={kind}}}')):.1f} s"
           for kind in STALLS if (counts := each(f"stall_seconds_count{{of={kind}}}"))}
    computing = "leader_seconds_total{stage=computing}"
    if shares := [100 * counters[computing] / seconds for counters, seconds in nodes if counters.get(computing)]:
        row["computing %: median, most"] = f"{median(shares):.0f}, {max(shares):.0f}"
    if handovers := each("slow_node_handovers_total"):
        row["handovers"] = f"{sum(handovers):.0f}"
    return row
