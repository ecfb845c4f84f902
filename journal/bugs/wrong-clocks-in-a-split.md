# A minority of wrong clocks stopped ingest for a year

**Found by** pairing two faults on the simulated runtime. Two sites of five were a year ahead while the sites were split 3 against 2, and
both were on the larger side. The third site there stamped a year ahead. Seals cannot be taken back, so with all clocks, links and nodes
restored, four sites refused every batch. Status said FRESH.

**Cause.** The time was the median of the sites that were *heard*, and two of three is a majority.

**More of the same kind**, each found by reading and then shown by a test in `AgreedClockTest`:

| Case | What happened |
|---|---|
| The same split at a cold start, or a site restarts in it | The two wrong sites agreed with each other, which was enough |
| One machine is behind at each of three sites of two machines | A tie within a site went to the earlier clock, so 3 clocks of 10 set the time |
| A site is retired | Its last reading still voted, so half of the remaining sites could move the time |
| One of three sites is wrong, is cut off and is corrected; then a second goes wrong | The first site's last reading made a majority with the second, although only one was ever wrong at a time |
| A cluster of two sites starts with clocks that differ | It took the earlier one |

| Option | Against it |
|---|---|
| Take the median only when all sites are heard | With one site down, drift is never corrected, and a cold start takes no batches |
| Refuse large steps for good | A laptop that wakes from sleep would never stamp the true time again |
| Count a majority of all sites, each by the median of its machines | 6 machines of 15, two at each of three sites, could still move the time |
| **Count a majority of all machines that also spans a majority of all sites** | A cold start with half of the machines missing takes no batches |

**Fix.** `ClockReadings` finds the latest time that a quorum of clocks has reached, and the earliest that a quorum has not passed. Each quorum
contains a right clock, so the true time lies between the two. `AgreedClock` keeps its time unless it falls outside these bounds. With all clocks heard,
that is the median, as before. With two wrong sites among three, the bounds are a year apart and nothing moves.

A correction of more than 1.5 s waits 7.5 s, until every old reading has expired, and nothing is stamped meanwhile. Each node applies the bounds itself
and no longer copies its site leader's time, which a slow reply had put off by 299 ms in one test.

**What the first fix missed.** We saw that an old reading could also set the *first* time after a cold start, and judged that too unlikely to matter. The simulation
found it within the hour (seed 1000027), and so did a random test of the clock alone. Waiting 7.5 s at every cold start would have cured it. `ClockSync` instead waits only
until every reading has been taken again or has expired, which is a few rounds of gossip unless a node has just fallen silent.

Each node reports whether it would refuse a batch for the clock, using the function that refuses it. Status is not FRESH while a lane's leader says so.

**Held by** `AgreedClockTest` (each row above fails without the fix) and `ClockFaultTest` (all 3), and with real processes by `ClockTest` and the split in `SiteFaultTest`.

**Left open.** Wrong clocks that change places several times within seconds, while links fail too, could still add up to a quorum. If *most* clocks are ahead for over 7.5 s, T follows them, and ingest later waits until true time has caught up. While time runs on without
a quorum, it drifts with the machine's monotonic clock, and no limit is put on how long that may last.
