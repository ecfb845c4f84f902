# T fell 35 s behind when no link was wide enough

Found by `AdmissionTest.batchesAreRefusedWhenNoLinkIsWideEnough`: two sites ingest, and both links of one drop to
2 Mbit/s. Nothing was lost, but T's age reached 34.8 s against a limit of 15.

Two mistakes fed each other. A lane whose seals were late counted as a takeover in progress, which excused all other
lanes from refusing, so they went on filling the same narrow links. And each lane could have 1 MB in flight, several
seconds of such a link, so appends timed out and were sent again on the other narrow link.

| Change, each on top of the last | Worst age |
|---|---|
| None | 34.8 s |
| Only a *silent* owner is an excuse, not a late one; at least 256 KB in flight, not 1 MB | 14.7 s |
| Nothing is stamped while the oldest append is a second old; no floor while refusing | 16.4 s |
| Feed chunks of 128 KB, so that a slow reader does not time out and ask again | 17.7 s |
| Keep 4 s of work while refusing, not 6 | 9.7 to 11.3 s over six seeds |

The first four rows are one seed each, and the system was chaotic there: feeds and ledgers kept changing paths and
sending their backlog again. So the middle steps show nothing either way, and 14.7 s was luck. What helped was less
backlog to send twice. We also tried keeping a feed on its path when all others were shunned. That gave 8.6 to 16.3 s
over the same seeds, and was dropped.
