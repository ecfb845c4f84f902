# Admission: refuse by work, and only when refusing helps

T must stay within 15 s under any overload, yet a failover or a ten-minute outage should refuse nothing. A rate limit
cannot do the first, since one record may cost a million times another. Nor can a limit on T's age: by the time T is 10 s
old under eightfold load, 80 s of work has been acknowledged. It would also refuse everything during an outage.

## The rule

A batch waits in its lane's queue (`LaneGate`), without a stamp, until counting, the log and [the open epoch](bounded-heap.md#an-epochs-records) all have room for it.

**Counting has room while the lane's records above T are fewer than T passes in 3.5 s** (`BacklogLimit`). The speed is
measured from the arrival of the newest counted batch up to now, so it fades while T stands still and is not overstated
when T jumps. An idle lane has no measured speed, and [begins with 1,000 records](seen-counted.md). That least backlog grows to 10,000 as records are counted in time, and shrinks again [when they are late](bugs/least-backlog-outlived-its-speed.md). Quieter lanes may hold up to 7.5 s of work, so they
grow at the busier lanes' cost until the shares are even, and a site that keeps to its usual rate is not refused for another's backlog.

The time for which T stands still beyond its usual half second counts three times in that speed. While it counted twice, `AdmissionTest`'s sudden slowing by thirty times passed only narrowly, and a change in the order in which tasks wake took T to 15.4 s. It is now 13.6 s.
A limit of 3 s in place of 3.5 gave 13.2 s, but refused batches in a mere pause.
The same change of order made the stall in `StarvedBatchTest` last 32 s, and so its fixed wait of 30 s no longer covered the 5 s for which refusals go on. It now waits for just those 5 s after T is fresh. That is later than before in this case, and sooner in its other two.

**While the cluster is well, a lane may also hold [an advance](sudden-load.md)**, so that a sudden load need not wait for that measure.

**After a pause of T, a lane may hold 6 s of counting for a moment,** so that [its queue comes in at once](pauses-and-admission.md).

**A lane that has been full for 2 s admits evenly** (`Pace`): at T's speed, and faster or slower so as to reach its limit in another 2 s. After 10 s it counts as *overloaded*.
[Capacity](capacity.md) has the reasons and the measurements.

**A batch may overdraw that limit. But in an overload, a large one waits for its lane's turn** (`Turns`). It is large if one in every lane would take over 5 s to count. A turn comes when all lanes together hold less than 5 s of work,
and goes first to the lane that has lately had least ([the bug](bugs/flood-that-was-absorbed.md)).

**A full lane keeps a sixteenth more for batches that are far smaller than its largest** (`Reserve`), and [lets them overtake](bugs/small-producer-starved.md).

**A batch among hubs needs a ticket before it joins the queue** ([costly batches](costly-batches.md#many-costly-batches)).

**While a site is missing, all of this goes by the epoch that the tallies have passed** (`Counted`), since T is frozen on purpose ([the bug](bugs/overload-during-an-outage.md)). Below, T stands for that epoch too.

**The log has room while less is in flight than it confirms in 1 s.** A stamped batch holds T back until it is saved,
and a longer queue makes a narrow link look dead ([the bug](bugs/starved-links.md)). Beyond its share of 192 kB, it has none while an append is [much slower than usual](bugs/small-batches-on-a-narrowing-uplink.md).

A pause and an overload begin alike, so a batch is held for as long as [its deadline](bugs/batches-that-hung.md) allows, about 4.5 s.
Once one has been refused, those that would not come in within 2 s are refused at once for 5 s, and large ones before they are parsed.

## The controller

When T is late for a reason that refusing would not cure, a lane may also admit at a rate, through a token bucket that
holds 3 s. Each node has one `AdmissionController`, which holds the table of transitions. Every transition is
logged and counted. The *usual* rate is how fast T passed the lane's records before the trouble (`Throughput`). It
comes from gossip, so the lane's next leader knows it too.

| State | Meaning | Rate beyond the backlog limit |
|---|---|---|
| `NORMAL` | | None |
| `SHEDDING` | A batch was refused in the last 5 s | None. Overload makes nodes look dead, so no fault is allowed for until T is 15 s old. From 10 s on, [a batch every 5 s](bugs/one-refusal-hid-an-outage.md) may get in |
| `FAILOVER` | T stands still after a node's death or for an election, and is under 10 s old | 1.25 times the usual |
| `OUTAGE` | A site is out of reach and the others do not count on yet, or a role has been missing until T is 15 s old | The cap, once T is 15 s old. While a site is missing, also [what the leaders had to spare](bugs/flood-as-an-outage-begins.md), for a minute at most |
| `CATCHING_UP` | T is moving again, and is still late | The cap, halved for each 5 s over which T [gained too slowly](bugs/overload-kept-t-stale.md), and doubled again for each good 5 s |

The cap is twice the usual rate, or 1.25 times the lane's share of the site's `records_per_s` if that is more. It spreads
out the backlog that producers bring back from an outage ([why](catching-up.md#the-cap)). Without `records_per_s` there is a cap
only while T loses ground. While a site is missing and the others count on, the cap is 1.25 times the usual rate. A lane that was overloaded when the trouble began is capped at its usual rate, which is then what can be counted.
A node that has just started, or whose site was cut off, has a rate of zero until T has caught up, for a minute at most, unless another site is missing or [a lane is stuck](bugs/restarted-node-starves-its-lanes.md). However low the rate, the bucket lets a batch through every 5 s ([why](bugs/ingest-stopped-while-catching-up.md)).
A large batch needs [a ticket](bugs/slow-batch-in-every-lane.md) in every state, and an outage issues those at the rate that can be counted.

## What it replaced

The figures here were measured with a window of 0.7 s, which was later widened for lossy links.
The earlier design had the same backlog limit and window, but in two queues in series, with two more estimates of a lane's rate, two
timers for "lately refused" that fed each other, and states that had no names. `AdmissionTest` runs real lanes and feeds
on the fake network, against stand-in counters of a set speed. T's worst age in virtual time, and the batches counted, one seed each:

| | Before (`80fd9a5`) | One controller |
|---|--:|--:|
| 8 times capacity for 40 s | 5.8 s; 1,465 | 6.2 s; 1,475 |
| Costly records, at 2.5 times capacity | 5.1 s; 239 | 5.0 s; 239 |
| Counting suddenly 5 times too slow | 5.3 s; 913 | 5.6 s; 914 |
| 8 times | 8.1 s; 791 | 8.5 s; 794 |
| 12 times | 11.4 s; 728 | 11.7 s; 728 |
| A lane's leader dies during an overload | 6.9 s; 224 | 6.8 s; 224 |
| A burst on an idle cluster | 6.6 s; 98 | 6.6 s; 99 |
| One site's links at 2 Mbit/s | 8.3 s; 680 | 6.4 s; 682 |
| Every link at 0.5 Mbit/s | 5.5 s; 655 | 6.3 s; 646 |

The fault tests with real processes passed unchanged, one run each, on 32 cores at load averages of up to 122. The longest staleness
was 5.3 s under the flood, 7.9 s with a node killed in the middle of it, and 6.9 s when no path was wide enough.

Bucket4j and Netflix's concurrency-limits were considered and not tried. Neither looks at T, and the bucket is ten lines.
The rule's earlier mistakes are in [narrow-everywhere](bugs/narrow-everywhere.md) and [overload-and-a-death](bugs/overload-and-a-death.md).

## What it cannot do

- About a second of traffic is in before anything shows. So a sudden drop in capacity to much under a twelfth can put T
  over 15 s behind once, and so can a first batch in every lane, if together they take that long to count.
- A site's outage is known only after 4.5 s, and a node that is already refusing goes on refusing until T is 15 s old.
- After an outage, a cluster that cannot count even 1,000 records and a batch from each lane in 5 s does not catch up until its producers send less.

## Which lane

A producer's name used to choose its lane, and eight producers once fell seven to one on a site's two lanes. The sequence is now added to the name's hash, so a producer's batches go to the lanes in turn.
A resend has the same name and sequence, and so still meets its receipt. Sequences that all leave the same remainder use one lane, as before. The price is that a lane's failover delays some batches of every producer, and not all batches of some.
