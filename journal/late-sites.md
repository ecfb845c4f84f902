# When a late site turns to another

**The rule below is not in the product.** It is [a patch](../experiments/feeds/README.md), because it [fails a test](#why-it-is-not-merged). Only its metric is merged.

## The problem

Two sites compute every duty, and each site's tallies read the credits that are made there. A tally turns to the other site
as soon as its own trails by a second. At its peak on one machine, `carrier` at `7af7dd32` sent 2.3 to 3 copies of a record between sites, and `kronecker` 6,
against 1.3 and 3.0 at `80fd9a5`. On 40 machines, one slow machine filled a link with credits, and ingest collapsed.

Nothing counted those bytes by kind, so `tercet_feed_fetched_bytes_total` came first.

## The rule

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

## Standing by

Two suspicions about [a site that stands by](beyond-memory.md) were both right. The patch's `LateSiteTest` shows them on the simulated runtime, and the product still has both.

- Its first replica copied from the second, which copied from the first. They moved only when they were a second behind, so the site trailed by up to 1.6 s.
  With the patch the first replica takes its own site last, and the site trails by under 0.5 s.
- A third site read from whichever of the two was nearer, even if that only copied. With the patch it prefers a home site that is disk-bound.

## Measured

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

## Why it is not merged

`MemoryTest.epochsThatOutrunTheRewritesStayWithinTheBudget` gives every disk slow syncs. It passes without the rule. With the rule a batch is refused, because counting is 4.5 s behind.
With [fewer reviews](fixed-cost.md) as well, nothing is refused, but a node's memory reaches 1.008 times its budget. The first looks like the rule's own cost, a slow site that holds T back.
The second suggests that the budget has little slack there. Neither was traced.

With both patches, the other tests of `engine`, `feed`, `closing` and `tally` behaved as they do without them, and 303 seeds of five families broke no promise that concerns the feeds.
Two of those failed `REFUSED_NEVER_COUNTS`, as other seeds did at that commit without the patches. T was at most 8.1 s old through one fault. No fault test has run on real processes.

The two cures for standing by do not depend on the waiting, and could be merged first. They are `Sources.isSecondHand` and `OwnSite.followsReader`.

## What is left

**Our guess was half wrong.** We expected that a tally which waits would hold T back, so that ingest would slow down before the site fell far enough behind to copy its changes.
The credits halved on `young`. But the changes did not fall, they are the largest share, and `kronecker` gained nothing.

Changes cross a link once `closing.Readiness` finds a replica 7.5 s behind the best one, and that lag is still a count of epochs, with the leaps that are described above. The next step is the same rule there:
measure the delay in time, and go on computing while the other site is late too. It needs care, because a leader that is far behind makes its whole team rewind, and the rewind must fit in memory.
