# Tallying fewer than four times

## The problem

A part has two replicas at each of two sites, and each one prepares and commits every row of credits. Safety needs only one that computes at each site, so that two can be compared.
In a profile before [the tally's loops were made faster](tally-speed.md), the four took 1.9 to 2.9 µs of a record's 8.5 to 13.4. Preparing was three fifths of that.

## Options

The savings are reasoned from `RowBenchmark`, at 1.5 rows a record. That figure comes from dividing the profile's cost by the benchmark's.

| The second replica | Saved before, µs a record | Saved now | What it needs |
|---|--:|--:|---|
| Computes, as the first does (kept) | | | |
| Appends the first one's entries (built) | 0.5 | 0.25 | A stream of entries, and rules for leaving it |
| Only stores them (not built) | 0.85 | 0.4, and half the tallies' memory | The same, the first one's snapshots, and a replay that is bounded |

**Storing only** cannot keep T within 8 s of a death at the real size without many more snapshots. Loading 33 million subscribers took [1.1 s on four threads](tally.md#measured), but a replay costs some 50 ns a row, so
5 s of one thread cover about half a minute of 3M rows/s. Each snapshot is a gigabyte of table, written by the first replica and sent to the second. That would eat much of the further 0.15 µs.
Until the replay ends, the site would also have nobody to answer look-ups.

## What was built

[The patch](../experiments/tally-twins/README.md) has about a hundred lines. All replicas make the same bytes, and a replica that is behind already appends the entries of others.

- The first replica at a site is its second one's *twin*. The second asks it for a stream, and names its own last entry and digest. The twin sends each epoch as it applies it.
- The twin refuses a caller whose digest differs. Otherwise a replica that was right would find that the next entry does not follow, set its files aside, and copy the wrong one.
- The second goes back to the graphs' credits if the twin is silent for an epoch and a second, or reports being over a second behind any other replica. Its table is up to date, so there is nothing to replay.
  A death should therefore cost T about a second and a half more than now. That was not measured.
- It computes for 10 s at least, and returns only to a twin that has caught up. A replica that is filling never follows.

## Measured

`bin/suite --depth sample --seconds 30 paced` sends `carrier` at 2M records/s to ten nodes, and measures the last 15 s. The two builds took turns on 32 cores, and all answers were right.

| | µs a record | Busy cores | p99 from record to answer, s |
|---|--:|--:|--:|
| Both compute | 10.8, 9.2, 10.0 | 21.7, 18.6, 20.1 | 2.12, 1.15, 1.15 |
| The second follows | 9.2, 9.3, 9.2 | 18.0, 18.7, 18.5 | 1.16, 1.27, 1.21 |

The medians differ by 8%, but the best runs are equal, and 2.5% was expected. The second replica also stops reading five feeds of credits, which may be worth as much again. These runs cannot tell.
The patch has no counter, so they do not show for how much of the time the second replicas followed.

## Why it is not in the product

- **It has had no fault test and no simulation,** and it changes how a permanent record moves forward.
- **A dispute becomes two against two.** Today a machine that miscomputes an entry stands alone against three, and status names it. With the patch its twin repeats the error, and an operator who empties the wrong pair keeps wrong counts.
  A remedy would be for the second to compute a sample of epochs, or all of them once it has kept their credits and hears of a dispute. Neither was built.
- **T loses a hedge.** It goes by the faster replica at each site, so a pause of one goes unnoticed. With the patch, both wait for up to a second. Two of its three p99s were above the other build's usual 1.15 s.

Making the work cheaper removed over half of what sharing it could save. It is worth another look when the rest of a record costs so little that a quarter of a microsecond shows.
