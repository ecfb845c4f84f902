#!/usr/bin/env python3
"""Kills and restarts nodes of a local cluster under a steady load, and prints what producers and analysts feel of each.

The cluster comes from --checkout. The load, the questions and the recount come from this one.
"""
import argparse
import gzip
import json
import math
import os
import runpy
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(HERE / "bin"))

SUITE = runpy.run_path(str(HERE / "bin/suite"))
DEAD_S, RETURNED_S = 10, 25
# The batches of the last seconds before a fault are still on their way when it comes.
EARLY_S = 2


def describe_sites(names: list[str], folder: Path) -> Path:
    """Without a list of nodes, the command line says how many each site gets. The first is a voter."""
    topology = json.loads(SUITE["describe_sites"](SUITE["Run"](sites=tuple(names)), folder).read_text())
    for site in topology["sites"]:
        del site["nodes"]
    (folder / "sites.json").write_text(json.dumps(topology))
    return folder / "sites.json"


def trouble(cluster: Any, victims: list[str], start: float, returned_s: int) -> None:
    for turn, victim in enumerate(victims):
        time.sleep(max(0, start + turn * (DEAD_S + returned_s) - time.time()))
        name, _, way = victim.partition(":")
        pid = next(node["pid"] for node in cluster.nodes() if node["name"] == name)
        os.kill(pid, signal.Signals[f"SIG{way or 'KILL'}"])
        time.sleep(DEAD_S)
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
        if returned_s:
            SUITE["tercet"](cluster.checkout, f"cluster start {cluster.folder} {name}")


def report(history: Path, victims: list[str], first_death: float, returned_s: int) -> None:
    with gzip.open(history) as file:
        lines = [json.loads(line) for line in file]
    phases = [("calm", first_death - DEAD_S)]
    for turn, victim in enumerate(victims):
        death = first_death + turn * (DEAD_S + returned_s)
        phases.append((f"{victim} dies", death - EARLY_S))
        if returned_s:
            phases.append(("it returns", death + DEAD_S))
    for (name, begin), (_, end) in zip(phases, [*phases[1:], ("", math.inf)]):
        p99_s, refusals = SUITE["service"](lines, begin, end)
        # An answer is [kind, asked, received, ...].
        answers = [line["answer"] for line in lines if line.get("answer") and begin <= line["answer"][1] / 1000 < end]
        slowest_s = max((answer[2] - answer[1] for answer in answers), default=math.inf) / 1000
        unanswered = sum(answer[0].lower() == "unanswered" for answer in answers)
        print(f"{name}: p99 {p99_s:.2f} s, {refusals} refusals, slowest question {slowest_s:.1f} s, {unanswered} unanswered")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("victims", nargs="+", help="the nodes that die in turn. NODE:TERM hands over, and NODE:STOP falls silent")
    parser.add_argument("--checkout", type=Path, default=HERE)
    parser.add_argument("--rate", required=True, help="records a second")
    parser.add_argument("--sites", nargs="*", default=[], help="default: all five")
    parser.add_argument("--warm-up", type=int, default=40, help="seconds before the first death")
    parser.add_argument("--nodes-per-site", type=int, default=2, help="the last two lead the lanes")
    parser.add_argument("--stay-down", action="store_true")
    arguments = parser.parse_args()
    returned_s = 0 if arguments.stay_down else RETURNED_S
    folder = Path(tempfile.mkdtemp(prefix="tercet-deaths"))
    cluster, history = SUITE["Cluster"](arguments.checkout, folder / "cluster"), folder / "load.jsonl.gz"
    sites = f"--topology {describe_sites(arguments.sites, folder)}"
    seconds = arguments.warm_up + len(arguments.victims) * (DEAD_S + returned_s)
    try:
        SUITE["tercet"](cluster.checkout, f"cluster up {cluster.folder} {sites} --nodes-per-site {arguments.nodes_per_site}")
        start = time.time() + 5
        words = (f"load -c {cluster.folder} {sites} --history {history} --rate {arguments.rate} --seconds {seconds}"
                 f" --start-at {int(1000 * start)}")
        with subprocess.Popen(SUITE["command"](HERE, words), stdout=subprocess.DEVNULL):
            trouble(cluster, arguments.victims, start + arguments.warm_up, returned_s)
    finally:
        cluster.finished.set()
        SUITE["tercet"](cluster.checkout, f"cluster down {cluster.folder}")
        for data in cluster.folder.glob("*/files"):
            shutil.rmtree(data.parent)
    report(history, arguments.victims, start + arguments.warm_up, returned_s)
    print(f"The logs and the history are in {folder}.")
    return subprocess.run(SUITE["command"](HERE, f"verify {history} --depth sample")).returncode


if __name__ == "__main__":
    sys.exit(main())
