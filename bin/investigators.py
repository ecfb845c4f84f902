"""Asks what analysts ask while `bin/suite` sends its load, times the answers, and notes the headroom that status gives."""
import random
import statistics
import time
import urllib.error
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from planted import Api

ANALYSTS = 40
# Each reads an answer for this long on average.
PAUSE_S = 2
STATUS_S = 10


class Investigators:
    def __init__(self, api: Api, numbers: list[int]) -> None:
        self.api = api
        self.numbers = numbers
        self.seconds: dict[str, list[float]] = defaultdict(list)
        self.failures = 0
        self.capacities: list[dict[str, Any]] = []

    def work(self, begin: float, measure_from: float, end: float) -> None:
        time.sleep(max(0, begin - time.time()))
        with ThreadPoolExecutor(ANALYSTS) as pool:
            analysts = [pool.submit(self.ask, measure_from, end) for _ in range(ANALYSTS)]
            time.sleep(max(0, measure_from - time.time()))
            while time.time() < end - STATUS_S:
                time.sleep(STATUS_S)
                if capacity := self.api.call("/v1/status").get("headroom", {}).get("capacity"):
                    self.capacities.append(capacity)
            for analyst in analysts:
                analyst.result()

    def ask(self, measure_from: float, end: float) -> None:
        while (asked := time.time()) < end:
            number = random.choice(self.numbers)
            kind, path = random.choice([
                *2 * [("days", f"/v1/subscribers/{number}/days"), ("near", f"/v1/near?numbers={number}")],
                ("week's surges", "/v1/surges?window_s=604800")])
            try:
                self.api.call(path, patience_s=0)
            except (urllib.error.URLError, TimeoutError):
                self.failures += asked >= measure_from
            if asked >= measure_from:
                self.seconds[kind].append(time.time() - asked)
            time.sleep(random.uniform(0, 2 * PAUSE_S))

    def figures(self) -> dict[str, str]:
        row = {f"{kind} s: median, p99": f"{statistics.median(times):.2f}, {sorted(times)[len(times) * 99 // 100]:.2f}"
               for kind, times in sorted(self.seconds.items())}
        row["questions failed"] = f"{self.failures}/{sum(map(len, self.seconds.values()))}"
        if self.capacities:
            rates = [capacity["records_per_s"] / 1e6 for capacity in self.capacities]
            row["estimated peak M/s: least, last, most"] = f"{min(rates):.2f}, {rates[-1]:.2f}, {max(rates):.2f}"
            row["as a lower bound"] = f"{sum(capacity['at_least'] for capacity in self.capacities)}/{len(rates)}"
            row["limited by"] = statistics.mode(capacity["limited_by"] for capacity in self.capacities)
        return row
