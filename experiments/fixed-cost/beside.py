#!/usr/bin/env python3
"""Runs nearly idle clusters side by side, so that all see the same host, and prints what each costs as it ages."""
import argparse
import os
import runpy
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BIN = Path(__file__).resolve().parents[2] / "bin"
sys.path.insert(0, str(BIN))
COST = runpy.run_path(str(BIN / "cost"))
SPAN_S = 30


def measure(variant: str, arguments: argparse.Namespace, suite_options: list[str]) -> str:
    name, checkout, java = variant.split(":", 2)
    seconds = max(arguments.after) + SPAN_S + 12
    lines = []
    with tempfile.TemporaryDirectory() as folder, subprocess.Popen(
            [BIN / "suite", "paced", "--rate", arguments.rate, "--seconds", str(seconds), "--checkout", checkout, *suite_options],
            env=os.environ | {"TMPDIR": folder, "TERCET_JAVA_OPTS": f"{os.environ.get('TERCET_JAVA_OPTS', '')} {java}"},
            stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as suite:
        nodes = COST["await_load"](suite, Path(folder))
        began = time.time()
        for after in arguments.after:
            try:
                first, last = (COST["read_at"](began + after + later, nodes) for later in (0, SPAN_S))
            except OSError as gone:
                lines.append(f"{name} has ended before {after + SPAN_S} s: {gone}")
                break
            span = last.at - first.at
            cores: Counter[str] = Counter()
            switches = 0
            for thread, (kind, running_s, count) in last.threads.items():
                _, running_before_s, count_before = first.threads.get(thread, (kind, 0, 0))
                cores["compiler" if "Compiler" in kind else kind[:8]] += round(1000 * (running_s - running_before_s) / span)
                switches += count - count_before
            busy = (last.processor_s - first.processor_s) / span
            lines.append(f"{name} from {after} s: {busy:.2f} cores, {switches / span / 1000:.1f}k switches;"
                         + "".join(f" {kind} {cores[kind]}" for kind in ("compiler", "ForkJoin", "work", "tunnels", "net")))
        figures = suite.communicate()[0].strip().split("; ")
    service = "; ".join(figure for figure in figures if figure.startswith(("median", "p99", "refusals", "answers")))
    return "\n".join([*lines, f"  {service}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to bin/suite.", allow_abbrev=False)
    parser.add_argument("variants", nargs="+", metavar="NAME:CHECKOUT:JVM_OPTIONS")
    parser.add_argument("--after", type=int, nargs="+", default=[60], help="the ages at which 30 s are measured")
    parser.add_argument("--rate", default="5k")
    arguments, suite_options = parser.parse_known_args()
    with ThreadPoolExecutor(len(arguments.variants)) as pool:
        print(*pool.map(lambda variant: measure(variant, arguments, suite_options), arguments.variants), sep="\n")


if __name__ == "__main__":
    main()
