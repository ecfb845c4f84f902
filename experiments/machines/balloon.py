#!/usr/bin/env python3
"""Holds memory until only so many MB of the machine's are left, so that the kernel has none to spare for its cache.

    balloon.py MB
"""
import mmap
import signal
import sys
from pathlib import Path

Path("/proc/self/oom_score_adj").write_text("1000")
available = next(int(line.split()[1]) << 10 for line in open("/proc/meminfo") if line.startswith("MemAvailable"))
held = mmap.mmap(-1, available - (int(sys.argv[1]) << 20), mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | mmap.MAP_POPULATE)
signal.pause()
