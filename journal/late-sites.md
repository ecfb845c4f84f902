# When a late site turns to another

## The problem

Two sites compute every duty, and each site's tallies read the credits that are made there. A tally turns to the other site
as soon as its own trails by a second. At its peak on one machine, `carrier` at `7af7dd32` sent 2.3 to 3 copies of a record between sites, and `kronecker` 6,
against 1.3 and 3.0 at `80fd9a5`. On 40 machines, one slow machine filled a link with credits, and ingest collapsed.

Nothing counted those bytes by kind, so `tercet_feed_fetched_bytes_total` came first.

## The rule

A leader decides, and says in gossip whether its site's tallies should wait for it (`closing.Standing`). They wait, and so hold T back and slow ingest down, unless one of these holds:

- The other site is ahead, has taken **less than half the time for the same epochs** (`closing.Lag`), and the link is under 70% full. Waiting for records counts as time taken.
- The team has just changed, and may have to rewind.
- T has passed the leader by 3 s.

They return when the leader has reached T, since that costs nothing. Followers always stay with their own leader. A leader gives up, and copies changes, once the other site has had its next epoch for 7.5 s. That used to be a count of epochs.

No limit on the delay could do this job. Admission allows a backlog of about 3.5 s, and in an overload the slightly slower site has all of it. A patience below that turns in every overload, and one above it lets a slow machine cause refusals.
The ratio of the times tells the two apart. In `LagTest`, a site that slows to a third at 70% load releases its tallies within 2.5 s of lag. It took 3.1 s with our first memory of 3 s and a margin of 500 ms on top.

## Measured

`816be3ac` and then `0952f99e`, which adds this rule, took three turns each on 32 cores. Every answer was right, by a sampled recount.

    bin/suite --depth sample --seconds 22 --cluster-options '--jvm-warm-up 10' young kronecker

| | `young` before | After | `kronecker` before | After |
|---|---|---|---|---|
| Copies between sites | 2.99, 2.64, 2.55 | **2.25, 1.75, 1.99** | 6.44, 6.73, 5.76 | 4.87, 6.70, 5.34 |
| Bytes a record between sites | 17.5, 16.0, 15.2 | 13.5, 10.8, 12.6 | 34.9, 36.0, 32.1 | 29.4, 38.5, 31.7 |
| M/s | 2.45 (a busy host), 3.83, 3.62 | 3.71, 3.64, 3.53 | 0.86, 0.93, 0.88 | 0.92, 0.88, 0.97 |
| Oldest T, s | 8.3, 6.9, 6.3 | 5.9, 6.5, 6.5 | 19.9, 17.6, 19.5 | 18.0, 19.6, 17.2 |

**The targets of 1.3 and 3 copies are missed.** `young` sends a quarter fewer, and on `kronecker` the ranges overlap. The bytes were not divided by kind. We suspect that single epochs of many seconds still release the tallies, by the ratio or by T's leaps.

## What the first attempt had missed

- **Followers could leave their leader.** A reader avoids a replica that has sent nothing for 1.5 s while another is ahead. On `kronecker` one epoch takes longer than that, and the patch had exempted only tallies. After 3 s, a follower's direct search for the next epoch also crossed the link, unseen by the metric.
- **`MemoryTest` passed its budget** because one task both synced a replica's log and shrank its cache. [That bug](bugs/cache-waited-for-a-sync.md) was older than the patch.
- **Its refusal was a real overload.** A trace showed both sites of a duty 3 to 4.8 s behind, and equally fast. Taking each epoch from the luckier site had kept T just under admission's limit. The new rule was refused there too, until second replicas [only stored](storing-replicas.md) and deltas were packed. So the rule does cost up to a second of T at the edge of capacity.
- **The [run that stalled for 54 s](fixed-cost.md) is not explained.** Its logs were not kept, and reading the patch showed no wait without an end.

## The first attempt

The rest of this page is about [that patch](../experiments/feeds/README.md), which limited the delay.

The patch's `feed.OwnSite` lets a reader wait for its own site while that is *merely late*:

- No node that holds a replica of the duty here is away, and every part has a replica that is ready.
- The other site has had the next epoch for at most 3 s, which is when T counts as late. If the link is slow or has a queue, the limit is 7.5 s.

Otherwise the old limit of a second holds. A reader that has left returns at half the limit. The check for a stalled replica obeys the same rule.

| Option | Why not |
|---|---|
| Keep credits at home until the site trails by 7.5 s, whatever the cause | It held 16M/s on 40 machines in one trial. But after a death T would wait for the team's rewind, and one slow machine would set the whole cluster's pace with the links empty |
| Tell a late site from a stopped one by its progress | Reports show progress only at the end of an epoch, and in an overload one epoch takes seconds. Gossip knows of a death after 1.5 s, about when the old rule turned |
| Measure the lag in epochs | Refusals leave runs of empty epochs. A site that ends a large epoch a moment sooner leaps over them, and looks seconds ahead. So the rule measures how long the other site has had the epoch |
| Turn whenever the link has room | On one machine the links always have room, so nothing would have changed |

These were reasoned, not built. The cost of the rule is that T is up to 2 s older than before while one site is slow but whole.

### Standing by

Two suspicions about [a site that stands by](beyond-memory.md) were both right. Both are [mended](bugs/standby-followed-itself.md).

- Its first replica copied from the second, which copied from the first. They moved only when they were a second behind, so the site trailed by up to 1.6 s.
  With the patch the first replica takes its own site last, and the site trails by under 0.5 s.
- A third site read from whichever of the two was nearer, even if that only copied. With the patch it prefers a home site that is disk-bound.

### Measured

The commit before against this rule, in turn, on 32 cores. Every run's answers were right, by a sampled recount. The two workloads ran side by side, on 16 cores each:

    bin/suite --depth sample --seconds 28 --cluster-options '--jvm-warm-up 8 --memory-mb 3000' young

That left the nodes cold and badly overloaded, with T up to 28 s old on both commits. So it is a much worse day than the peaks above, and cannot be compared with them.

| | `young` before | After | `kronecker` before | After |
|---|---|---|---|---|
| M/s | 0.57, 0.68, 1.20 | 0.95, 0.69, 1.14 | 0.23, 0.25, 0.29 | 0.28, 0.24, 0.29 |
| Copies between sites | 3.75, 3.23, 2.36 | 2.60, 3.17, 2.02 | 9.8, 9.6, 9.5 | 10.4, 10.2, 9.0 |
| Records fetched, MB | 47, 52, 91 | 74, 55, 81 | 116, 101, 109 | 109, 92, 109 |
| Credits fetched, MB | 88, 80, 77 | **43, 47, 22** | 46, 52, 57 | 47, 39, 41 |
| Changes fetched, MB | 136, 109, 106 | 138, 154, 80 | 196, 193, 241 | 255, 226, 213 |
| Oldest T, s | 15.6, 12.3, 11.1 | 11.8, 13.3, 10.4 | 28, 27, 21 | 21, 24, 21 |

### Why it was not merged

`MemoryTest.epochsThatOutrunTheRewritesStayWithinTheBudget` gives every disk slow syncs. It passes without the rule. With the rule a batch is refused, because counting is 4.5 s behind.
With [fewer reviews](fixed-cost.md) as well, nothing is refused, but a node's memory reaches 1.008 times its budget. The first looks like the rule's own cost, a slow site that holds T back.
The second suggests that the budget has little slack there.

With both patches, the other tests of `engine`, `feed`, `closing` and `tally` behaved as they do without them, and 303 seeds of five families broke no promise that concerns the feeds.
Two of those failed `REFUSED_NEVER_COUNTS`, as other seeds did at that commit without the patches. T was at most 8.1 s old through one fault. No fault test has run on real processes.

### What it left

**Our guess was half wrong.** We expected that a tally which waits would hold T back, so that ingest would slow down before the site fell far enough behind to copy its changes.
The credits halved on `young`. But the changes did not fall, they are the largest share, and `kronecker` gained nothing.
