#!/usr/bin/env python3
"""Gives two numbers millions of common contacts on three nodes with small heaps, joins the two, and checks the counts."""
import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import numpy.typing as npt

HERE = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(HERE / "clients/python"))
import tercet  # noqa: E402

SITES = {"a": "47", "b": "34", "c": "65"}
HUBS = (4_700_000_000_001, 4_700_000_000_002)
BATCH = 250_000


def contacts(first: int, end: int) -> npt.NDArray[np.int64]:
    """They all live in one region, so one tally gets every credit."""
    return HUBS[1] + 1 + np.arange(first, end, dtype=np.int64) * 997


def describe(port: int) -> str:
    sites = [{"name": name, "prefix": prefix, "subscribers": 10_000_000,
              "nodes": [{"name": name, "host": "127.0.0.1", "port": port + 10 * place, "http_port": port + 10 * place + 9}]}
             for place, (name, prefix) in enumerate(SITES.items())]
    links = [{"between": list(pair), "round_trip_ms": 1, "mbit_s": 10_000} for pair in ("ab", "ac", "bc")]
    return json.dumps({"sites": sites, "links": links, "settings": {"parts": 1}})


def join(client: tercet.Client, common: int) -> None:
    for first in range(0, common, BATCH):
        some = contacts(first, min(common, first + BATCH))
        for hub in HUBS:
            client.ingest(np.column_stack([np.full_like(some, hub), some]), any_id=True)
    print("Before the edge:", client.count(), flush=True)
    began = time.monotonic()
    client.ingest([HUBS], any_id=True)
    count = client.count()
    print(f"After {time.monotonic() - began:.1f} s:", count, flush=True)
    sample = client.subscribers(contacts(0, common)[::common // 500].tolist())
    if count["triangles"] != common or not ((sample["triangles"] == 1) & (sample["contacts"] == 2)).all():
        sys.exit("The counts are wrong.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--checkout", type=Path, default=HERE)
    parser.add_argument("--common", type=int, default=30_000_000)
    parser.add_argument("--heap-mb", type=int, default=352)
    parser.add_argument("--port", type=int, default=26_000)
    arguments = parser.parse_args()
    folder, command = arguments.folder, arguments.checkout / "bin/tercet"
    folder.mkdir()
    (folder / "sites.json").write_text(describe(arguments.port))
    nodes = [subprocess.Popen([command, "node", "--config", folder / "sites.json", "--name", name, "--data", folder / name,
                               "--memory-mb", "2500"], stdout=(folder / f"{name}.log").open("w"), stderr=subprocess.STDOUT,
                              env={**os.environ, "TERCET_JAVA_OPTS": f"-Xmx{arguments.heap_mb}m"}) for name in SITES]
    try:
        while not (folder / "a").exists():
            time.sleep(1)
        subprocess.run([command, "found", "--data", folder / "a"], check=True)
        join(tercet.Client([f"http://127.0.0.1:{arguments.port + 9}"], patience_s=600), arguments.common)
        time.sleep(20)
    finally:
        print("Nodes that have ended:", sum(node.poll() is not None for node in nodes))
        for node in nodes:
            node.kill()


if __name__ == "__main__":
    main()
