#!/usr/bin/env python3
"""Writes topology.json for the nodes and cluster.json for the clients, for the five reference sites on the given hosts."""
import argparse
import json
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", type=Path)
parser.add_argument("hosts", nargs="+", help="equally many for each site, in the order of deploy/five-sites.json")
parser.add_argument("--settings", type=json.loads, default={}, help="the topology's settings, as JSON")
arguments = parser.parse_args()

topology = json.loads((Path(__file__).resolve().parents[2] / "deploy/five-sites.json").read_text())
topology["settings"] = arguments.settings
each = len(arguments.hosts) // len(topology["sites"])
described = []
for place, site in enumerate(topology["sites"]):
    hosts = arguments.hosts[place * each:(place + 1) * each]
    site["nodes"] = [{"name": f"{site['name']}-{n}", "host": host, "port": 7000, "http_port": 7100} for n, host in enumerate(hosts, 1)]
    described += [{"name": node["name"], "site": site["name"], "pid": 0, "url": f"http://{node['host']}:7100", "data": ""} for node in site["nodes"]]

arguments.folder.mkdir(parents=True, exist_ok=True)
(arguments.folder / "topology.json").write_text(json.dumps(topology, indent=1))
(arguments.folder / "cluster.json").write_text(json.dumps({"nodes": described}, indent=1))
