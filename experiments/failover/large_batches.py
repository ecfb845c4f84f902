#!/usr/bin/env python3
"""Sends batches of the size that a site gets at 6M records/s to one node, and prints how long their acknowledgements take.

They repeat 50,000 edges, so a small machine can count them. Now and then several leave together, as after a hiccup.
"""
import argparse
import json
import random
import struct
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

RECORDS = 50_000


def send(cluster: dict[str, Any], body: bytes) -> float:
    began = time.monotonic()
    headers = {"Content-Type": "application/octet-stream", "Authorization": "Bearer " + cluster["token"]}
    request = urllib.request.Request(cluster["nodes"][0]["url"] + "/v1/edges", body, headers)
    with urllib.request.urlopen(request, timeout=15) as reply:
        reply.read()
    return time.monotonic() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the folder of a local cluster")
    parser.add_argument("--per-s", type=int, default=8)
    parser.add_argument("--seconds", type=int, default=120)
    options = parser.parse_args()
    cluster = json.loads((options.cluster / "cluster.json").read_text())
    dice = random.Random(1)
    body = b"".join(struct.pack("<q", 4_700_000_000 + dice.randrange(100_000_000)) for _ in range(2 * RECORDS))
    with ThreadPoolExecutor(64) as threads:
        sent = []
        for batch in range(options.per_s * options.seconds):
            sent.append(threads.submit(send, cluster, body))
            time.sleep(0 if batch % (12 * options.per_s) < 8 else 1 / options.per_s)
    millis = sorted(round(1_000 * batch.result()) for batch in sent if not batch.exception())
    print(f"{len(millis)} of {len(sent)} saved; median {millis[len(millis) // 2]} ms, the slowest {millis[-8:]}")


if __name__ == "__main__":
    main()
