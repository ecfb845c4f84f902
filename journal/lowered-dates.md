# Alerts follow lowered dates

**Problem.** [An earlier call lowers its edge's date](first-calls.md), but closes no triangle. So first calls that came last [raised nothing](bugs/first-calls-that-come-last-raise-nothing.md), and an alert that was there [kept the wrong dates](bugs/alert-kept-wrong-first-calls.md).
A new edge tells the scans three things: a clue, a surge for each corner, and a stamp that marks it as news. A lowered date has to stand in for all three.

## Where the rows are intersected

| Option | For | Against |
|---|---|---|
| Guess the triangles from one row, in the pass | No message | It was built, and missed all thresholds and many rings |
| A further pass that credits nothing | The pass's speed | T waits for it, so history that is loaded newest first costs twice. Its findings are only in memory, at one site while the shadow stands by, and a crash would lose a threshold. No pass knows the watch-list, so it must keep every corner |
| Let the edge depart and arrive again | The tallies would keep the corners | Surges would count closings that never happened |
| The scanning node reads both rows | No new question | About 440 contacts cross the WAN for each edge |
| Read every watched number again after any lowered date | Simple | 10,000 of them have two million contacts, each with a row |
| **A replica reads its change log, and intersects as a question does** | T waits for nothing, the log outlives a crash, and the watch-list travels with the question | It is slower than a pass, so it needs a place to go on from |

Only the first and the last were built.

`Redating` logs a lowered entry with a cause of its own. The values cannot tell a live call from a backfill, because a live edge stays live, so there are two causes. Each scan asks each part for the lowered edges of its window, which reads only the heads of the log's records.
A part that has live ones is then asked to search them (`LoweredSearch`). It returns the strongest clues, with both sides of each triangle dated, and the watched corners with their edges. It passes over hubs, as the scans do, and stops after a second.
The registry holds the first epoch that some part has not finished, and a node that takes over begins there. Searching twice does no harm.

## None twice

- A threshold counts only hours that have news, and a triangle with a lowered side is news. So an old hour is not raised again because some other date fell.
- A ring joins the alert that has most of its members, if that was active within a day. That day now counts from the ring's last call, and not from its loading.
- An alert holds the corners of 49 triangles, the latest ones. New dates make other triangles the latest, so 150 triangles would raise a second alert. A threshold now joins the alert that has corners of the same hour.

A call from days ago counts too. If it lowers the edge that seemed to close a triangle, the triangle closed when its next edge came, and ten of those may lie within an hour.

## Open alerts

An alert is checked if two of its members are ends of lowered edges, or if it has just been raised, grown or been reopened. Its dates are then read from the graph, so the list is only a hint. If the list is too long or a part is silent, and after a failover, all open alerts are checked in turn. That also mends the alerts that an older release has left.

An edge that has expired keeps its date in the alert, while one whose first call is over 90 days old loses it. The look-up [tells the two apart](bugs/alert-dated-an-edge-after-it-had-left.md).

The reason is written anew from the alert's own links. It loses the sentences about the rest of the network and about other contacts, which were true only at the time. The score stays, since lists are paged by it. An earlier verdict shares its links with the alert, and now keeps a copy of those that have changed.

Reading the dates whenever an alert is shown was considered. Lists would then need a read of the graph for every row, and a verdict would have to save what its author's node had read.

## On real processes

Five nodes shared four cores, and each trial ran once. The graph had a million old edges among 100,000 numbers. A file of 400,000 first calls held 20 rings of 15 minutes, and ten watched numbers that pass their thresholds. Later calls of the same pairs, spread over eleven hours, were loaded before it.

| Seconds after the first calls were sent | Rings of 20 | Thresholds of 10 |
|--:|--:|--:|
| Before | 13, as rings of eleven hours | 0 |
| 19 | 16 | 4 |
| 35 | 19 | 6 |
| 50 | 20 | 10 |

None was raised twice, and T was at most 1.4 s old. Then 10,000 dates a second were lowered for 40 s, among 500 numbers with 3,900 contacts each and a hub with 200,000. T was at most 1.2 s old, and a live ring was raised meanwhile.

Undated records, and those in order, take the same pass as before. Each scan now reads its window of every part's log once more, without decoding it. What that costs at the full rate has not been measured.
