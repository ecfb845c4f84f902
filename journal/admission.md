# Admission: refuse by work, and only when refusing helps

T must stay within 15 s under any overload, yet a takeover or a ten-minute outage must refuse nothing. A rate limit
cannot do the first, since one record may cost a million times another. A limit on T's age cannot either: by the time T
is 10 s old under eightfold load, 80 s of work has been acknowledged. And it would break the second. Neither was built.

## The rule now

**A lane's records above T must be fewer than T passes in 3.5 s** (`Pace`). The speed is what T passed of this lane's records
since the newest counted batch came in, over the time since then. That one figure fades while T stands still and is not
overstated when T leaps, so it replaced two windows, a floor, a ramp, a spell of trust and a test for faltering. A lane may always
hold 10,000 records, and one that was idle is lent 300,000 for each thread beyond two (50,000 at least), for 4 s.

- **Hold, then refuse** (`Admission`). A batch that may not come in waits up to 5 s without a stamp. Once one has waited in vain, the
  next are refused at once, and large ones before their bodies are parsed.
- **Even shares.** The less a lane has lately got, next to the busiest, the longer its horizon, up to 5 s. All wait for the same T, so
  the small grow at the cost of the large, and T's age is bounded whatever the shares. An additive term would need a scale,
  and no one number of records suits both 0.5 Mbit/s and 20M records/s; it was not built.
- **An excuse keeps a rate and never raises it** (`Excuse`). Through a takeover or an election, a lane goes on at 1.25 times the rate that
  T passed before, which its heir knows from gossip (`Rates`). While a site is out it has its `Ration`, until T has caught up. A node
  that has refused in the last 10 s grants no excuse until T is 15 s old.
- **The door's window is what the log confirms in 0.7 s**, from 16 kB up. It was a second's worth, and at least 256 kB.

[The bug that led to this](bugs/overload-and-a-death.md) has the runs on real processes. In `AdmissionTest`, in virtual time, when the rule was first
written with a horizon of 4 s:

| | Earlier rule | This one |
|---|--:|--:|
| A lane's owner dies at 8 times capacity: T's worst age | 16.1 s | 10.3 s |
| A burst of 12 times capacity on an idle cluster | 21.6 s | 6.7 s |
| Counting suddenly 5, 8 and 12 times too slow | 6.7, 8.5, 12.1 s | 5.7, 8.7, 12.3 s |
| Counting pauses for 5 s, for no reason that gossip shows | refusals | none |
| A site joins an overload: its batches to the other's, 45 to 65 s later | 118 to 897 | 425 to 573 |

The rest of this page is about the earlier rule. Its limits, under "What it cannot do", still apply.

## The earlier rule

A lane admits while its records above T are fewer than T passed in the last 6 s, or 4 s once it has had to refuse. That
is a backlog measured in seconds of real work, whatever makes the work slow. A cold lane has no history, so while T is
under 4 s old it may also hold 500,000 records for each of the node's threads.

When T stands still and gossip shows a cause that refusing would not cure (`Outlook`), the lane is excused, and it stays
so while T gains ground afterwards. Only the backlog limit applies then. A takeover or an election does not excuse a lane
that was already refusing, because overload makes nodes look dead too.

Batches also wait *before* they are stamped (`Door`) while the log has a second's worth in flight. A stamped batch holds
T back until it is saved; one at the door can still be refused.

## Measured

`AdmissionTest`: real lanes and feeds on the fake network, batches of 20,000 records, and stand-in counters of a set
speed. Times are virtual. Run it with `mvn test -pl modules/lane -am`; the rows in italics had that rule switched off.

| Load | Saved | Refused | T's worst age |
|---|---|---|---|
| 8 times capacity for 40 s (capacity is 1,000 batches) | 1,101 | 6,899 | 5.0 s |
| *the same without `Pace`* | 7,992 | 0 | 35 s and growing |
| Costly records: a low rate, but 2.5 times capacity, 60 s | 253 | 347 | 10.0 s |
| A node loses power at 400,000 records/s a site | 480 | 0 | 3.2 s |
| *the same without excuses* | 458 | 22 | 3.2 s |
| A site is down for 60 s, then 70 s with it back | 5,200 | 0 | 63 s, and fresh at the end |
| Both of a site's links cut to 2 Mbit/s, 60 s | 496 | 671 | 9.1 s |

The last row failed at first, with 34.8 s: see [bugs/starved-links.md](bugs/starved-links.md).

## A sudden drop in capacity

An acknowledged record cannot be taken back. If capacity drops to 1/k of the offered rate, the rule above lets about 3 s
of that rate in, and T's age peaks near 3k seconds. A shorter allowance would refuse during every pause of a garbage
collector. So a lane that cannot yet tell a pause from a drop does neither: while its work would take over 5 s at the
speed of the *last second*, it holds batches unstamped. It admits them if counting picks up within 3 s, and refuses them
otherwise. T's worst age in `AdmissionTest.theWatermarkStaysFreshWhenCountingSuddenlySlows`:

| k | No holding | Holding at 8 s of work | Holding at 5 s (chosen) |
|---|---|---|---|
| 3 | 9.2 s | 8.9 s | 7.2 s |
| 5 | 15.8 s | 12.0 s | 7.6 s |
| 8 | 25.6 s | 16.3 s | 11.1 s |
| 12 | not run | 15.9 s | 13.3 s |

As many batches were saved with holding as without (220 and 218 at k = 8). The earlier table was measured without it.

A lane that is merely full holds batches too, while T is under 4 s old and it has not refused lately. Before that, an idle
cluster with one thread a node refused the batch that came right after one of 1,000,000 records.

## What it cannot do

About a second of traffic is in before anything shows, so a sudden drop to much under a twelfth can still pass 15 s once.
So can a single batch that takes that long to count.

The floor and the time constants have been tried only against stand-in counters.

## Three later changes

- A returning site's backlog is rationed while T is far behind ([bottlenecks.md](bottlenecks.md)).
- A lane with traffic may speed up only as fast as T proves that it can ([the bug](bugs/narrow-everywhere.md)).
- That made cold nodes refuse at 2M records/s: 169 batches at one site in the first ten seconds. A new load is now trusted for six
  seconds, or until T is 3.5 s old. Cold 3-core nodes still refused 71 at one site; after `--rehearse 25`, none.
