# One view of link health

## The problem

Feeds, logs and calls each had their own idea of a bad link. Feeds left one for 20 s, doubling to 5 minutes, and gossiped that. Logs did the same
up to 10 minutes, and ignored the gossip. Calls looked only at the round trip. There were five ways of doubling a period, and none of the acts was counted.

Worse, the only test of whether a link had recovered was to move the real traffic back. On separate machines, a link that stayed starved
[made T late again and again](bugs/probing-with-real-traffic.md).

## What there is now

| Class | Job |
|---|---|
| `LinkHealth` | The one view. Its `routes(to)` orders the ways to a site, for feeds and calls. Logs cannot be relayed, so they ask it only which direct link to prefer. |
| `SiteLink` | The state of one link: healthy, suspect or slow. It is shared by all of a node's feeds and logs. |
| `LinkProbe` | Decides whether a link may be used again. |
| `Backoff` | Every period that doubles: avoiding a route, the timeouts of feeds and bookies, and the search for a relay. |

A failed write makes a link only *suspect*, because the far bookie's disk or process is the likelier cause. A feed that falls silent or loses ground makes it *slow*.

## How to probe

| Option | |
|---|---|
| Pings | They pass on any link that is up, however narrow. Not built. |
| A second copy of a real feed, which is thrown away | It is the exact test, but it floods the starved link, which still carries gossip and ZooKeeper. Not built. |
| Filler of a fixed size | Too much for a small cluster, and too little for a busy one. Not built. |
| **Filler that doubles from 512 bytes while it returns promptly** | Chosen. It passes at 0.3 s of what the busier end sends to all sites, and it stops at the first size that is late three times. |

The probe can be wrong both ways. If it passes too easily, traffic returns, fails, and the next wait is twice as long. If it fails on a good link, traffic stays on a detour that works.
It does put a short queue on a starved link, which gossip and ZooKeeper may notice.

## What it cost

The worst age of T in the simulation, over the same 75 seeds with one act each:

| Act | Before | After |
|---|--:|--:|
| A link is cut or starved | 9.1 s | 9.9 s |
| A node loses some of its peers | 5.6 s | 7.4 s at first; now 6.2 s |

We blame the first on the extra second that slow bookies now get ([why](striping.md#what-went-wrong-on-the-way)), and the second on a backoff between searches for a
relay that began at 400 ms. It now begins at 100 ms. Neither cause was isolated, since every change deals the seeds anew.
