#!/usr/bin/env python3
"""Prints a line of JSON every 2 s, with the time and those of a node's metrics that have changed."""
import argparse
import json
import time
import urllib.request

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("url", help="such as http://HOST:7100/metrics")
url = parser.parse_args().url

last = {}
while True:
    time.sleep(2 - time.time() % 2)
    try:
        lines = urllib.request.urlopen(url, timeout=1.5).read().decode().splitlines()
    except OSError:
        continue
    now = dict(line.rsplit(" ", 1) for line in lines if line.startswith("tercet_") and "_bucket" not in line)
    print(json.dumps([time.time(), {name: float(value) for name, value in now.items() if last.get(name) != value}]), flush=True)
    last = now
