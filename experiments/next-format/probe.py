"""Shows what callers get while nodes restart: probe.py CLUSTER_FOLDER [CA_FILE]. It sums up when it gets SIGTERM.

Each caller sends a batch and asks for the count, five times a second. A "pinned" one speaks plain HTTP to one node. A
"balanced" one takes turns among the nodes of a site whose /readyz was good at the last check, a second apart. Neither
tries again. A "client" is the Python client with the nodes of one site.
"""
import collections
import functools
import http.client
import itertools
import json
import pathlib
import signal
import ssl
import sys
import threading
import time
import typing
import urllib.error
import urllib.request

import tercet

cluster = json.loads(pathlib.Path(sys.argv[1], "cluster.json").read_text())
ca = sys.argv[2] if len(sys.argv) > 2 else None
opener = urllib.request.build_opener(urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=ca)))
# A call to oneself makes no edge, so the load driver's recount stays right.
NUMBER = 4791234567
outcomes: collections.Counter[tuple[str, str]] = collections.Counter()
longest_s: dict[str, float] = collections.defaultdict(float)
ready: dict[str, bool] = {node["url"]: True for node in cluster["nodes"]}
lock = threading.Lock()


def request(url: str, body: bytes | None = None) -> str:
    headers = {"Authorization": f"Bearer {cluster['token']}", "Content-Type": "text/csv"}
    try:
        with opener.open(urllib.request.Request(url, body, headers), timeout=30) as reply:
            age_s = time.time() - json.load(reply).get("watermark", float("inf")) / 1000
            with lock:
                longest_s["T's age"] = max(longest_s["T's age"], age_s)
            return "ok" if age_s < 3 else "ok, with a T over 3 s old"
    except urllib.error.HTTPError as error:
        return f"{error.code} {json.load(error)['detail']}"
    except (OSError, http.client.HTTPException) as error:
        return type(getattr(error, "reason", error)).__name__


def plain(urls: typing.Iterator[str], what: str) -> str:
    url = next(urls)
    return request(f"{url}/v1/edges", f"{NUMBER},{NUMBER}\n".encode()) if what == "batch" else request(f"{url}/v1/count")


def balanced(urls: list[str]) -> typing.Iterator[str]:
    return (url for url in itertools.cycle(urls) if ready[url] or not any(map(ready.get, urls)))


def check(url: str) -> str:
    outcome = request(f"{url}/readyz")
    ready[url] = outcome == "ok"
    return outcome


def through(client: tercet.Client, what: str) -> str:
    try:
        client.ingest([(NUMBER, NUMBER)]) if what == "batch" else client.count()
        return "ok"
    except tercet.TercetError as error:
        return str(error)


def repeat(kind: str, where: str, call: typing.Callable[[], str], every_s: float = 0.2) -> None:
    def run() -> None:
        last = "ok"
        while True:
            start = time.time()
            outcome = call()
            took_s = time.time() - start
            with lock:
                outcomes[kind, outcome] += 1
                longest_s[kind] = max(longest_s[kind], took_s)
                if outcome != last or took_s > 1.5:
                    when = f"{time.strftime('%T', time.gmtime(start))}.{int(start * 10) % 10}"
                    print(f"{when} +{took_s:.1f} s, {kind} at {where}: {outcome}", file=sys.stderr)
            last = outcome
            time.sleep(max(0, every_s - took_s))
    threading.Thread(target=run, daemon=True).start()


signal.signal(signal.SIGTERM, signal.default_int_handler)
for node in cluster["nodes"]:
    repeat("readyz", node["name"], functools.partial(check, node["url"]), 1)
for what in "batch", "count":
    for node in cluster["nodes"]:
        repeat(f"pinned {what}", node["name"], functools.partial(plain, itertools.repeat(node["url"]), what))
    for site in {node["site"] for node in cluster["nodes"]}:
        urls = [node["url"] for node in cluster["nodes"] if node["site"] == site]
        repeat(f"balanced {what}", site, functools.partial(plain, balanced(urls), what))
        repeat(f"client {what}", site, functools.partial(through, tercet.Client(urls, cluster["token"], ca), what))
try:
    while True:
        time.sleep(0.2)
except KeyboardInterrupt:
    with lock:
        for (kind, outcome), times in sorted(outcomes.items()):
            print(f"{times:6} {kind}: {outcome}")
        print("At most:", ", ".join(f"{kind} {seconds:.1f} s" for kind, seconds in sorted(longest_s.items())))
