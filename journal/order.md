# The order

*The lanes and epochs are as described here, but the slices and first-seen logs have been removed. [Shard files](shard-files.md#why-each-triangle-is-credited-once) has today's order within an epoch.*

**Problem.** A triangle is credited where its last edge is processed, so all sites must agree which edge is last, while
the three edges may arrive at three sites in the same millisecond, and again later in the other direction.

These options were compared by reasoning from the link table; only the chosen one was built.

| Option | Cost |
|---|---|
| A sequencer at one site | Every record, or at least every batch, crosses to it first: up to 250 ms more before a stamp, and ingest stops everywhere when that site is cut off. |
| Each edge's own clock time | Needs a bound on clock error to know when a moment is complete. A wrong clock would give a wrong answer. |
| **Epochs sealed by each lane** | Half an epoch of delay, and a few bytes a lane for each idle epoch. No site waits for another in order to stamp. |

**Choice.** (epoch of first sight, smaller number, larger number). An epoch is complete when every lane has sealed it.
Clocks choose only *when* a lane seals. They follow the median of the sites, so one wrong site moves nothing.

**Three decisions that removed whole cases.**

- *A lane never ends.* (Lanes can now [be added](sites-and-prefixes.md), with a site.) The first sketch named a plan in every seal, so that a retired site's lanes could end.
  Instead another site takes those lanes over and keeps sealing them, empty. Retirement is then an ordinary takeover, and no
  reader ever has to learn that a lane has ended.
- *Feeds are sparse.* A chunk says "through epoch e" and lists only the epochs that hold something. After days of downtime a
  lane seals a million epochs in one record.
- *So every feed starts at epoch 0, in 1970.* We first meant to start at the founding node's clock. A founder that ran hours
  fast would then have stalled the cluster for hours.

**Sifting without a second set.** The slice that an edge's larger number hashes to already knows whether that number is a
neighbour of the smaller, so it decides first sights, and the other slices read its log. One trap: a slice must read *its
own* first sights from its own log, never from its peer replica's. Otherwise it could apply an edge before sifting it, call it a
repeat, and leave it out of the permanent record.
