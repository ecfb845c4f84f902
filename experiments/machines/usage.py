#!/usr/bin/env python3
"""Prints the cores that the nodes kept busy, and their disk reads a second, between two moments.

    usage.py FROM UNTIL FILE...     seconds since 1970, and the files that node.sh wrote
"""
import sys

start, end = float(sys.argv[1]), float(sys.argv[2])
cores, reads = [], 0
for path in sys.argv[3:]:
    rows = [row for row in ([float(cell) for cell in line.split()] for line in open(path)) if start <= row[0] <= end]
    if len(rows) > 1:
        seconds, ticks, count = (last - first for first, last in zip(rows[0], rows[-1]))
        cores.append(ticks / 100 / seconds)
        reads += count / seconds
print(f"{sum(cores):.1f} busy cores, at most {max(cores):.1f} on one node; {reads:,.0f} reads a second")
