# Tallying fewer than four times

## The problem

A part has two replicas at each of two sites, and each one prepares and commits every row of credits. Safety needs only one that computes at each site, so that two can be compared.
In a profile before [the tally's loops were made faster](tally-speed.md), the four took 1.9 to 2.9 µs of a record's 8.5 to 13.4. Preparing was three fifths of that.

## Options

The savings are reasoned from `RowBenchmark`, at 1.5 rows a record. That figure comes from dividing the profile's cost by the benchmark's.

| The second replica | Saved before, µs a record | Saved now | What it needs |
|---|--:|--:|---|
| Computes, as the first does | | | |
| Appends the first one's entries (chosen) | 0.5 | 0.25 | A stream of entries, and rules for leaving it |
| Only stores them (not built) | 0.85 | 0.4, and half the tallies' memory | The same, the first one's snapshots, and a replay that is bounded |

**Storing only** cannot keep T within 8 s of a death at the real size without many more snapshots. Loading 33 million subscribers took [1.1 s on four threads](tally.md#measured), but a replay costs some 50 ns a row, so
5 s of one thread cover about half a minute of 3M rows/s. Each snapshot is a gigabyte of table, written by the first replica and sent to the second. That would eat much of the further 0.15 µs.
Until the replay ends, the site would also have nobody to answer look-ups.

## The design

All replicas make the same bytes, and a replica that is behind already appends the entries of others. `tally.Twin` has the rules.

- The first replica at a site is its second one's *twin*. The second asks it for a stream, and names its own last entry and digest. The twin sends each epoch as it applies it.
- The twin refuses a caller whose digest differs. Otherwise a replica that was right would find that the next entry does not follow, set its files aside, and copy the wrong one.
- **The second holds an entry back until gossip shows the same fingerprint at the other site.** So a machine that miscomputes stands alone against three, and status names it. `TallyFaultsTest` fails without that wait.
- It goes back to the graphs' credits if the twin or the other site is late by an epoch and a second, or if they differ. Its table is up to date, so there is nothing to replay.
- It then computes for 5 s at least. A replica that is filling never follows, and nobody follows a machine that is slow or stopping.
- If no credits come and only the twin has reached T, as in a site that has just been cut off, it takes the entries through T unconfirmed. Answers have been given from them anyway.

The price is that the second trails T, by 0.4 s in one test. It says so in its report, and questions go to the first. A pause of the first now holds T back for up to an epoch and a second, where it used to go unnoticed.

## Measured

`bin/suite --depth sample --seconds 35 paced` sends `carrier` at 2M records/s to ten nodes, and measures the last 20 s. The two took turns on 32 cores, both with [storing graphs](storing-replicas.md), and all sampled answers were right.

| | µs a record | Busy cores | p99 from record to answer, s |
|---|--:|--:|--:|
| Both compute | 8.3, 8.2, 8.2 | 16.7, 16.4, 16.4 | 1.12, 1.12, 1.10 |
| The second follows | 8.0, 7.6, 7.8 | 16.1, 15.2, 15.6 | 1.12, 1.09, 1.09 |

That is 0.4 µs, where 0.25 was reasoned. The second replica also stops reading five feeds of credits. No memory is saved.

## What failed

- **The first version took every entry at once.** It measured 9.2, 9.3 and 9.2 µs against 10.8, 9.2 and 10.0, which could not tell. It was left out because it made a dispute two against two, so that an operator might empty the right pair.
- **Gossip hurries when a site's slowest tally passes an epoch.** A second replica that waits for gossip would have held back the very news that it waits for. That was seen while reading the code, and such replicas are left out of that minimum.
