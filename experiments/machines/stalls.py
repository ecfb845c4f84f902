#!/usr/bin/env python3
"""Prints the time, the core and the length in ms whenever that core stands still for 20 ms or more. It needs root.

    stalls.py CORE

It runs ahead of every ordinary process, so what it sees is the host's doing, or the kernel's. A node's own metric also
counts the time in which it waits for other processes on its machine.
"""
import os
import sys
import time

PACE_S = 0.005
SHORTEST_S = 0.02

core = int(sys.argv[1])
os.sched_setaffinity(0, {core})
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
while True:
    before = time.monotonic()
    time.sleep(PACE_S)
    late_s = time.monotonic() - before - PACE_S
    if late_s >= SHORTEST_S:
        print(f"{time.time() - late_s:.3f} {core} {1000 * late_s:.0f}", flush=True)
