#!/usr/bin/env python3
"""Runs bin/cost, and prints one view of it in a few lines: brief.py VIEW RUN [OPTIONS...].

`stages` has the machine's processes, the stages and the leaders' time. `own` charges each sample to its innermost method of
Tercet. `leaves` has the innermost frames of all, and what cuts across the stages. Figures are thousandths of the nodes' time.
"""
import json
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "bin"))
from stages import samples_by_stage  # noqa: E402

ACROSS = {
    "kernel": r"_\[k\]|entry_SYSCALL|asm_exc_", "faults": r"page_fault", "tls": r"Ssl|ssl|crypto", "crc": r"CRC|[cC]rc32|Checksum",
    "unmap": r"munmap|madvise", "deopt": r"Deoptimiz|uncommon_trap", "sync": r"fsync|fdatasync|force0",
    "futex": r"futex|pthread_cond|Unsafe\.(un)?park", "slowalloc": r"OptoRuntime::new_|Runtime1::new_",
    "malloc": r"malloc|Unsafe_(Set|Allocate|Free)Memory",
    "sort": r"[sS]ort", "stubs": r"[iv]table stub", "copy": r"arraycopy|memmove|memcpy",
}


def machine() -> Counter[str]:
    fields = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = Counter(dict(zip(("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"), fields)))
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            words = (process / "cmdline").read_text().split("\0")
            if words[0].endswith("java"):
                kind = next((word.split(".")[-1] for word in words if word in ("node", "load") or word.endswith("Emulator")), "java")
                ticks[f"[{kind}]"] += sum(map(int, (process / "stat").read_text().split(")")[-1].split()[11:13]))
    return ticks


def counters(url: str) -> Counter[str]:
    """In thousandths."""
    with urllib.request.urlopen(f"{url}/metrics", timeout=10) as reply:
        lines = [line.rsplit(" ", 1) for line in reply.read().decode().splitlines() if re.match(r"tercet_\w+_total", line)]
    return Counter({re.sub('^tercet_|"|_total', "", name): round(1000 * float(value)) for name, value in lines})


def shares(counts: Counter[str], whole: float, most: int) -> str:
    return " ".join(f"{name} {1000 * count / whole:.0f}" for name, count in counts.most_common(most))


def short(frame: str) -> str:
    return re.sub(r"lambda\$|\$\d+$|_\[.\]$", "", frame.split("/")[-1])[:34]


def main() -> None:
    view, folder = sys.argv[1], Path(tempfile.mkdtemp()) / "cost"
    run = subprocess.Popen([ROOT / "bin/cost", *sys.argv[2:], "--without-fixed", "--keep", folder], stdout=subprocess.PIPE, text=True)
    while not (folder / "loaded/window").exists() and run.poll() is None:
        time.sleep(0.2)
    window = json.loads((folder / "loaded/window").read_text())
    nodes = json.loads(next(folder.glob("loaded/*/cluster/cluster.json")).read_text())["nodes"]
    readings = []
    for moment in (window["begin_ms"], window["end_ms"]):
        time.sleep(max(0, moment / 1000 - time.time()))
        readings.append((machine(), [counters(node["url"]) for node in nodes]))
    span_s = (window["end_ms"] - window["begin_ms"]) / 1000
    report = run.communicate()[0].splitlines()
    lines = [line for file in folder.glob("loaded/*.stacks") for line in file.read_text().splitlines()]
    stacks = [(line.rpartition(" ")[0], int(line.rpartition(" ")[2])) for line in lines]
    whole = sum(count for _, count in stacks)
    found: Counter[str] = Counter()
    if view == "stages":
        print(shares(samples_by_stage(lines), whole, 26).replace(", ", "+"))
        for node, before, after in zip(nodes, readings[0][1], readings[1][1]):
            stages = {name[21:25]: value for name, value in (after - before).items() if name.startswith("leader_seconds")}
            print(node["name"], *(f"{name}{millis / 10 / span_s:.0f}" for name, millis in stages.items() if millis > 20 * span_s))
        print(*(f"{name} {ticks / 100 / span_s:.1f}" for name, ticks in (readings[1][0] - readings[0][0]).items()))
    elif view == "own":
        for stack, count in stacks:
            frames = stack.split(";")
            thread = re.sub(r"[-\d]* tid.*", "", frames[0])
            found[short(next((frame for frame in reversed(frames) if "dev/tercet" in frame), thread))] += count
        print(shares(found, whole, 66))
    else:
        for stack, count in stacks:
            found[short(stack.rpartition(";")[2])] += count
        print(shares(found, whole, 44))
        print(shares(Counter({name: sum(n for stack, n in stacks if re.search(rule, stack)) for name, rule in ACROSS.items()}), whole, 20))
        risen = sum((after - before for before, after in zip(readings[0][1], readings[1][1])), Counter[str]())
        print(*(f"{name[:22]} {value // 1000}" for name, value in risen.items() if re.search("rac|trial|stand|trac|hando|rewind", name)))
    row = next((line for line in report if "answers" in line), "").split("; ")
    print(*(cell for cell in row if re.search("M/s|µs|cores|p99|oldest|refusals|copies|answers", cell)), sep=";")
    print(report[-1])


if __name__ == "__main__":
    main()
