"""Plants rings and innocent groups in the traffic of `bin/suite rings`, and scores the alerts. All of it is synthetic.

The load replays a day, so that each subscriber gains about as many contacts as in a real one. Slow groups are planted in
that day's time. Rings of one minute are planted in real time, since they would otherwise arrive in one piece.
`bin/suite slow-rings` replays two weeks instead. Its rings take 3 to 14 days, and its innocent groups seven times as long as usual.
"""
import json
import random
import time
import urllib.error
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import combinations, cycle
from pathlib import Path
from typing import Any

MINUTE, HOUR, DAY = 60, 3_600, 86_400
SPANS = {"minute": MINUTE, "hour": HOUR, "day": DAY}
SLOW_SPANS = {"3-day": 3 * DAY, "7-day": 7 * DAY, "14-day": 14 * DAY}
# For each ring, three of each: the range of sizes, of the share of pairs that are linked, and of the seconds that it takes.
INNOCENTS = [
    ((3, 5), (1, 1), (2 * MINUTE, DAY)),
    ((5, 12), (0.5, 0.8), (HOUR, 3 * DAY)),
    ((20, 30), (0.2, 0.5), (2 * HOUR, 3 * DAY)),
    ((5, 15), (0.3, 0.8), (5 * MINUTE, 6 * HOUR)),
]
# A group that is nearly a ring is looked at again after 45 s.
PATIENCE_S = 70
# A busy node looks for slow rings only every 100 s or so, and the last scan may need a second look.
SLOW_PATIENCE_S = 180
SCORE_S = 30
EXPORT_PAGES = 40


@dataclass(frozen=True)
class Ring:
    members: frozenset[int]
    speed: str
    is_fresh: bool

    def kinds(self) -> tuple[str, ...]:
        return self.speed, "fresh" if self.is_fresh else "existing", f"{len(self.members)}-member"


class Api:
    def __init__(self, cluster: Path) -> None:
        self.access = json.loads((cluster / "cluster.json").read_text())

    def call(self, path: str, body: object = None, patience_s: int = PATIENCE_S) -> Any:
        headers = {"Authorization": f"Bearer {self.access['token']}", "Content-Type": "application/json"}
        deadline = time.time() + patience_s
        while True:
            url = random.choice(self.access["nodes"])["url"] + path
            try:
                request = urllib.request.Request(url, json.dumps(body).encode() if body else None, headers)
                with urllib.request.urlopen(request, timeout=PATIENCE_S) as reply:
                    return json.load(reply)
            except urllib.error.HTTPError as refusal:
                if refusal.code < 429 or time.time() >= deadline:
                    raise
                time.sleep(0.5)

    def some_subscribers(self) -> dict[int, list[int]]:
        contacts = defaultdict(list)
        with ThreadPoolExecutor(4) as pool:
            for page in pool.map(self.call, [f"/v1/export/edges?cursor={share}/{EXPORT_PAGES}" for share in range(EXPORT_PAGES)]):
                for number, contact in page["rows"]:
                    contacts[number].append(contact)
        return {number: row for number, row in contacts.items() if len(row) < 500}


class Plantation:
    def __init__(self, api: Api, seconds: int, rings_per_s: float, days: int, seed: int) -> None:
        self.call = api.call
        self.replayed_s = days * DAY
        self.spans = SPANS if days == 1 else SLOW_SPANS
        self.seconds = seconds
        self.random = random.Random(seed)
        self.rings: list[Ring] = []
        # By the second of the run at which they are sent, and the second of the replayed day, if they belong to that.
        self.calls: dict[tuple[float, int | None], list[tuple[int, int]]] = defaultdict(list)
        self.contacts = api.some_subscribers()
        self.strangers = sorted(self.contacts)
        self.random.shuffle(self.strangers)
        self.hosts = cycle([number for number in self.strangers if len(self.contacts[number]) >= 30])
        self.taken: set[int] = set()
        for index in range(round(rings_per_s * seconds)):
            self.ring(list(self.spans)[index % 3], is_fresh=index % 2 == 1)
            for sizes, densities, spans in 3 * INNOCENTS:
                span = spans[0] * (spans[1] / spans[0]) ** self.random.random() * max(1, days / 2)
                self.innocent(self.random.randint(*sizes), self.random.uniform(*densities), span)

    def unacquainted(self, size: int, is_fresh: bool) -> list[int]:
        """Three groups in four are of one region, as far as the first two digits tell."""
        region = str(self.random.choice(self.strangers))[:2] if self.random.random() < 0.75 else ""
        members: set[int] = set()
        while len(members) < size:
            number = self.random.choice(self.strangers)
            if (str(number).startswith(region) and number not in self.taken) or self.random.random() < 0.001:
                members.add(int(str(number)[:4]) * 10**10 + self.random.randrange(10**10) if is_fresh else number)
        self.taken |= members
        return sorted(members)

    def ring(self, speed: str, is_fresh: bool) -> None:
        members = self.unacquainted(self.random.choice([5, 6] if speed == "minute" else [8, 8, 12, 20]), is_fresh)
        self.rings.append(Ring(frozenset(members), speed, is_fresh))
        if speed == "minute":
            span = min(MINUTE, self.seconds)
            start = self.random.uniform(0, self.seconds - span)
            for pair in self.pairs(members, 0.9):
                self.calls[round(start + self.random.uniform(0, span)), None].append(pair)
        else:
            self.form(members, 0.9, self.random.uniform(0, self.replayed_s - self.spans[speed]), self.spans[speed])

    def innocent(self, size: int, density: float, span: float) -> None:
        have_met = self.random.random() < 0.75
        members = self.random.sample(self.contacts[next(self.hosts)], size) if have_met else self.unacquainted(size, True)
        self.form(members, density, self.random.uniform(0, self.replayed_s), span)

    def pairs(self, members: list[int], density: float) -> list[tuple[int, int]]:
        return [pair for pair in combinations(members, 2) if self.random.random() < density]

    def form(self, members: list[int], density: float, start: float, span: float) -> None:
        for pair in self.pairs(members, density):
            second = int(start + self.random.uniform(0, span)) // MINUTE * MINUTE
            # A batch for each minute of two weeks would be too many.
            second -= second % HOUR if self.replayed_s > DAY else 0
            if second < self.replayed_s:
                self.calls[self.seconds * second / self.replayed_s, second].append(pair)

    def send(self, start: float) -> None:
        with ThreadPoolExecutor(64) as pool:
            sent = []
            for (due, second), edges in sorted(self.calls.items(), key=lambda batch: batch[0][0]):
                time.sleep(max(0, start + due - time.time()))
                query = "" if second is None else f"?called_at={round(1000 * (start + self.seconds - self.replayed_s + second))}"
                sent.append(pool.submit(self.call, f"/v1/edges{query}", {"edges": edges}))
            for batch in sent:
                batch.result()

    def score(self) -> dict[str, str]:
        """An alert is true if half of all the numbers in it or in a ring are in both. A second one about a ring is false."""
        deadline = time.time() + (PATIENCE_S if self.spans is SPANS else SLOW_PATIENCE_S)
        progress = []
        while True:
            time.sleep(SCORE_S)
            alerts = self.alerts()
            found = [ring for ring in self.rings if any(2 * len(ring.members & one) >= len(ring.members | one) for one in alerts)]
            progress.append(len(found))
            if time.time() >= deadline or len(found) == len(self.rings):
                break
        row = {}
        for kind in [*self.spans, "fresh", "existing", *sorted({f"{len(ring.members)}-member" for ring in self.rings})]:
            row[f"{kind} rings"] = f"{sum(kind in ring.kinds() for ring in found)}/{sum(kind in ring.kinds() for ring in self.rings)}"
        return row | {f"found, every {SCORE_S} s": " ".join(map(str, progress)), "true alerts": f"{len(found)}/{len(alerts)}"}

    def alerts(self) -> list[frozenset[int]]:
        feed = self.call("/v1/alert-feed?limit=1000")
        latest: dict[int, frozenset[int]] = {}
        while feed["alerts"]:
            latest |= {alert["id"]: frozenset(alert["members"]) for alert in feed["alerts"]}
            feed = self.call(f"/v1/alert-feed?limit=1000&after={feed['after']}")
        return list(latest.values())
