# A shadow that copies

This page is about format 10. [Sketches](sketches.md) have since replaced the copies of whole changes, the limit on the share of new edges, and the way that samples are checked.

**Problem.** Both of a duty's sites looked up every record. On a settled graph 95% of the records are repeats, so the second site does half of all lookups only to learn that little has changed.
It already copied the home site's results while that [read from disk](beyond-memory.md), but not while the graph fitted in memory, and nothing then checked the computation.

## When it copies

Each home leader measures its last 5 s (`closing.CopyCost`). It asks the shadow to copy while all of these hold, and one leader's word is enough for the duty.

| Condition | To begin | To go on | Why |
|---|--:|--:|---|
| Edges that arrive or depart, as a share of the records | 20% | 30% | A young graph must keep its 11 bytes a record between sites |
| Bytes of changes and credits for a record | 12 | 12 | With 1.3 duties a record and 9 bytes of other traffic, more would pass broadcasting's 25 |
| The duty's records a second | 20,000 | 13,000 | Below that, a check of every epoch is worth more than the time |
| The load of the link, which must also be up and not slow | 47% | 70% | The lanes need the rest |

The shadow computes again when the home site lacks a part or has a new team, or when the duty has lost 5 s (`closing.Standby`). A home site that is merely overloaded [may lose 10 s](settled-speed.md#the-shadow-that-helped-too-soon).

**Our first rule would have missed the case that it was made for.** It went by bytes alone, with a limit of 6 that was guessed from `warm`. A log line in a small `settled` cluster (100,000 subscribers, 60,000 records/s, one part)
then showed 8.8 to 11.3 bytes for each of a duty's records. We did not divide those among arrivals, departures, renewed ages and credits. A young graph's changes may be nearly as small, so bytes cannot tell the two apart, and the share of changed edges was added.

**The price is traffic.** By that figure, a settled graph sends about 13 bytes a record more between sites while its shadows copy. One bit for each record, saying "new", could replace most changes, since the shadow has the records anyway. It is not built.

## The sample

Once a minute the shadow's team computes an epoch by itself. The epochs are fixed by their numbers. Each replica stops copying just before one, leads until gossip shows that all have passed it, and copies again. So it mostly computes two or three.
No new comparison was needed: the graphs' running checksums cover the changes, and the tallies' fingerprints the credits. If a cold sample takes over about a second, the shadow's tallies take the home site's credits, and only the changes are checked.

| Option | Why not (reasoned) |
|---|---|
| Copy the epoch, rewind, and compute it again | A difference then halted the shadow's node, which may be the one that is right, and answers went on. It [now begins a dispute](bugs/sample-halted-the-sound-site.md), since one chunk of changes can reach past the sample anyway |
| Compare the credits byte for byte | Nothing promises equal bytes from different passes, and a false dispute stops all answers |
| A sample at a different moment for each duty | T would pause five times a minute, and not once |

A replica that leads normally takes its share of the node's cache. A sample would thus have emptied half of the home leaders' caches every minute, so a replica that stands by keeps a follower's share.

`StandbyTest.aSampleFindsAHomeSiteThatComputesWrongly` hides some records from a home site. The cluster ends in dispute, and without samples it does not.

## Measured

On the simulated runtime, a repeated record's work falls to between 0.5 and 0.65 of that at two sites, with a sample every 10 s (`StandbyTest`).
Six real nodes under `warm` at 70,000 records/s stood by at all three sites, and took two samples in two minutes with no dispute. T was 0.7 s old at every look, five seconds apart.
