# Finding rings

Searching the whole graph for dense groups every few seconds would cost more than counting it. So `/v1/rings` picks a few
thousand suspects from the surge windows that the tallies already keep, fetches the edges among them, and peels that
small graph ([docs/analysts.md](../docs/analysts.md) defines a ring). What it returns is exact. What it misses depends on
who becomes a suspect, so we measured that.

## The trial

    bin/tercet cluster up DIR --nodes-per-site 2
    bin/jmh dev.tercet.benchmarks.RingTrial \
        DIR carrier 100000 120 24000000 1      # workload, records/s, seconds, records that size the population, seed

The workload plants 12 to 16 newcomers every 20 s. Those are easy, so every 5 s the trial also plants 5 to 8 existing
subscribers, drawn from the records already sent, and then asks for the rings of the last 60 s. Only exactly the planted
members match. A ring counts once for each answer whose window holds it, so a run has about six distinct rings of each
kind, and a difference of 20 points is about one ring. Figures are for the first 20 rows, one run each, on five sites of two
nodes at 100,000 records/s.

| Run (arguments) | Version | Precision | Recall, workload's | of 8 | of 7 | of 6 | of 5 |
|---|---|---|---|---|---|---|---|
| `carrier`, crowded (120 s, 24M, seed 1) | 1 | 31% | 54/54 | 58% | 44% | 30% | 21% |
| | 2 | 65% | 55/55 | 100% | 98% | 48% | 33% |
| `carrier`, full-size population (90 s, 20G, seed 2) | 2 | 100% | 38/38 | 100% | 100% | 100% | 100% |
| `hubs` (120 s, 12M, seed 3) | 2 | 36% | **30/54** | 20% | 6% | 14% | 0% |
| | 3 | 52% | **44/44** | 0% | 0% | 3% | 0% |

The full-size run is too kind: after 90 s hardly anybody has a contact (the small rings' members had a median of 1). The
others are harsh, since a quarter to a half of a lifetime's contacts arrive within one window (medians of 6, and of 14 and 18).
A loaded real network lies between. Unmatched rows are real dense groups: circles that filled up within the minute, or a
planted ring with a member missing.

## The versions

1. The top 1,000 surgers of each tally, cut to 2,000 by triangles closed per contact; groups of four or more, each being
   5% of its members' contacts. Households filled the list. We had thought that dividing by contacts only removed hubs,
   but it also ranks a busy member of a small ring below any new household.
2. 5,000 suspects, cut by triangles over the *root* of contacts (with five tallies nobody is cut, so the root is reasoned
   and not measured); five members, ten triangles and half of the group's triangles new; 1% of contacts.
   **Hubs still drowned rings, though not in the way we had guarded against.** Ten hubs take only ten places. But their
   neighbours close a triangle for every pair of hubs that meet and every friend who shares a hub. We saw ordinary
   subscribers with 130 to 160 triangles, where a member of a ring of 12 closes 55.
3. Each tally also ranks its window by triangles closed times the square of the share of all possible ones that they are
   (`Score.KNIT`), and names 200 more suspects. That score never exceeds the count, so the ranking still skips pages.
   `EngineTest.aRingIsNotDrownedByTheNeighboursOfHubsThatMeet` holds it.

## Still missed, and not measured

- **Small rings among busy people, above all under `hubs`.** Six or twenty triangles do not show in a count of a hundred.
  (There the draw also picks hubs as members now and then, and a hub is never reported.) The signal that would find them
  is a triangle whose three edges are all new, and credits do not carry it.
- The 32-core machine was shared, with a load average of 80 to 320. In version 3's run acknowledgements took 1.7 s at the
  median and 57 s at worst, against 0.1 s and 5.5 s in version 2's. Records then arrive in lumps, so the two rows do not
  compare for small rings. Our first run, on version 1, stalled as badly (58 s), so we blame the machine, but have not shown it.
  That run is not in the table: it judged a ring's window by when its records were due, not when they arrived, and
  scored 21/51 for the workload's rings. The trial now reads the arrival from the members' contacts.
- Version 3 was not run on `carrier`, and nothing was run above 100,000 records/s.
- An answer took 1.2 to 2.6 s on average there. It dates edges by reading the window's part of the first-seen logs, so its
  cost grows with rate and window. Consoles therefore ask at multiples of 5 s, and a node does one search for all of them.

In `bin/tercet demo --rate 6000 --nodes-per-site 2`, the first planted ring was caught 10 s after the address was printed.
