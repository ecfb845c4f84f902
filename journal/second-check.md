# The second check

Made by someone who wrote none of the system, at `7111185` and again after the fixes that it led to, `fc0e92c` and `2705123`.

**No history lost an acknowledged edge, gave a wrong answer or moved T backward, and half an hour of random faults on separate
machines kept every promise. On machines short of CPU, a restarting node hung for good and a recount left T 31 s behind; both were
fixed. Overload with a death still breaks freshness, narrowly.**

## What is promised, and what judges it

From the README, the table of faults, [guarantees.md](../docs/guarantees.md) and [operations.md](../docs/operations.md).

| Promise | Judged by |
|---|---|
| Acknowledged edges survive; a lone site saves nothing; stamps, resends and look-ups are true | The checker. "Fsynced" needs real power loss |
| Answers are exact, also of the past; T never goes back, nor into the future, and freezes without a site | The checker |
| T is fresh through any one node, a link, a change and overload, and within 5 minutes of a site's return | The checker, but only where an answer arrives. We added the age of the newest T that anybody held, every 100 ms |
| Refusals are explicit and never count; ingest and answers go on | The checker |
| A watch has no gaps | The checker, but it does not notice a watch that stops. We added that |
| Status names a missing site, never calls a stale T fresh, and says when redundancy is whole again | Added: status, about twice a second |
| Lanes are trimmed; memory keeps to its budget | Added, from status, so on the system's word |
| `/v1/history` is exact | Added: its points against `count?at=`. All were equal, 1,434 of them on separate machines |
| A restart uses snapshots, and lists the same triangles afterwards | The logs; the checker's listings; and, beside `audit.py`, listings of our own |
| Rings, roles, the audit log, the console, Kafka, resends after an hour | Nothing here |

## Random faults on separate machines (`7111185`)

Twenty machines of 3 cores behind Halvard's links, with TLS and 40 analysts: `checker record --seconds 1860 --rate 80000 --seed 3`, the rate of
[the run that failed](separate-machines.md). Seventeen kinds of fault were dealt from seed 20270105, 36 in all, each for 7 to 35 s and
16 s or more apart, whether or not the cluster had recovered. It saved 139.8M records, making 96.8M edges and 201.9M triangles.
**All 18 checks held**, over 101,402 answers. With every site present, staleness had a median of 0.9 s and was 7.7 s at most.

| Fault | Longest staleness, each time | Fresh after its end | Whole after |
|---|--:|--:|--:|
| A node is killed | 2.0, 2.0 s | throughout | 7, 12 s |
| A node loses power | 2.7, 3.1 s | throughout | 6, 16 s |
| A node is paused | 4.7, 2.9 s | throughout | 2, 2 s |
| A node is isolated | 5.1, 4.9 s | throughout | 3, 3 s |
| A node loses one or two sites | 2.7, 2.6 s | throughout | up to 2 s |
| A node loses all other sites | 3.9, 3.7 s | throughout | 2, 2 s |
| A node loses a neighbour | 4.1, 3.2 s | throughout | at once |
| A disk is wiped | 3.3, 2.0 s | throughout | 21, 30 s |
| A disk does 20 operations a second | 3.1, 3.1 s | throughout | up to 1 s |
| A link is dead one way | 4.1, 4.9 s | throughout | at once |
| A link has 1 Mbit/s, which at this rate may hardly starve it | 2.0, 3.6 s | throughout | at once |
| A site's clocks step by 3 hours, or 7 s, and back | 1.9, 2.0 s | throughout | at once |
| A site is cut off for 7 to 10 s | frozen | 4.4, 5.0, 4.2 s | 3, 2, 3 s |
| A site is cut off for 30 s | frozen | 3.8, 4.6 s | 9, 6 s |
| Two sites against three | frozen | 3.3, 5.8 s | 8, 10 s |
| A site loses power | frozen | 13.2, 14.9 s | 14, 22 s |
| Every site loses power | frozen | 19.7, 24.5, 27.3 s | 19, 35, 48 s |

No site that should have been acknowledging went more than 7.1 s without. Nothing was refused with `falling_behind`. Status named the missing
site in 136 of 136 replies, no lane passed 10 MB, and 72 graphs were restored from snapshots. We saw no link come back late. Netty reported one
leaked buffer, in gRPC's TLS; nobody has looked into it.

**Watches were tested for only the first 137 s.** A power loss closes no connection, and the recorder's watcher, unlike the real client, has no
limit on silence, so each hung at the first one that hit its node. That is not mended, and probably was so in the earlier runs too.

## A long outage at full rate (`2705123`)

On the same machines, without TLS, at 2M records/s, Oslo lost power for 867 s (we had meant 600), and again 35 s after its return. T was fresh 264 s after
that return. [Catching up](catching-up.md) has the run's limits, and how far it was recounted.

## Whole clusters on one machine

Five sites of two nodes, cold, with their clients, on a virtual machine of 8 cores. That is too little: in the first half minute even
50,000 records/s is partly refused. Each row is one run, and gives the longest staleness with every site present.

| Run | Commit | Saved | Staleness | Verdict |
|---|---|--:|--:|---|
| 3M/s for 70 s; a node is killed for 18 s ([once 103 s](final-check.md)) | `7111185` | 13.8M | **15.8 s** | **Not fresh**, 2 of 2,358 answers |
| | `fc0e92c` | 11.3M | 12.0 s | Held |
| | `2705123` | 7.6M | **17.3 s** | **Not fresh**, 2 of 2,467 |
| TLS, 50,000/s: a node is added; a replan, and a node is killed | `7111185` | 5.7M | **30.7 s** | **Not fresh**, 932 of 4,875. **No acknowledgement for the first 15 to 29 s** |
| | `fc0e92c` | 7.6M | 10.6 s | Held, but see below |
| | `2705123` | 6.7M | 13.5 s | Held, but see below |
| 100,000/s, every link at 0.5 Mbit/s for 45 s | `fc0e92c` | 5.4M | 14.0 s | Held |
| 600,000/s, one site's links at 2 Mbit/s for 50 s | `fc0e92c` | 21.3M | 9.6 s | Held |
| A site is cut off five times, for 10 to 18 s; one restarts while another is cut off; a damaged snapshot | `7111185` | 17.8M | 10.3 s | **44 errors** not explicit, by our script |
| A retirement that fills 98% of a 128 MB budget; then each node restarts with more | `7111185` | 20.5M | 12.8 s | Held. Fresh 28 s after the retirement; `memory_full` ended |
| All are killed, and one returns a minute later, empty | `fc0e92c` | 7.1M | 11.2 s | Held. Frozen until 10 s after that one |
| A kill, a pause, a wipe, two partial partitions, a site cut off, a site killed, all killed | `2705123` | 21.7M | 13.2 s | Held. Fresh 69 s after all were killed |
| `audit.py --surges` at 100,000/s: a site cut off for 40 s, all killed, an old disk, a site retired | `7111185` | 22.1M | **343 s**, freezes included | **Broken**: `liveness`, `fault`, `cut`. 106 listings right |
| | `2705123` | 25.9M | 62 s, freezes included | Nothing broken. 101 listings right |

- **Overload.** All four stale answers were listings that took 2.5 to 4.5 s; the newest T was at most 14.7 s old. T stands 4 to 7 s behind under
  admission, and a takeover on starved processors adds about 9. Nothing was aimed at this between the three runs, so **the middle one is not a fix**. They also
  save far less than the 68.1M of the run that fell 103 s behind.
- **The recount** [starved the generation that answers](bugs/recount-starves-the-answers.md). Our script had given up waiting, and killed the node while status was not whole.
  That run was on the other of our two machines, so the later ones do not isolate the fix. A new layout still took 44 to 92 s to take over.
  The silent first half minute is not explained; 1,010 attempts still timed out at `2705123`.
- **The audit** met [a node that hung while starting](bugs/deadlock-while-starting.md). The race is rare, so two clean restarts of everything since do not prove the fix.
  It also showed that after everything has stopped, *one* absent node freezes T. That is [the safe choice](old-disks.md), and the documents now say so.
- **Our own mistakes.** All three TLS runs also broke `WATERMARK_CATCHES_UP`, because the script's last fault ended after the last recorded answer. The audit's
  `cut` was declared from second 34, but the busy machine made it at about 41; the repeat declares the measured times. The 44 errors came while two sites were missing: each named one, and the
  judge demands both.

## Not tried

A site destroyed on separate machines, and so a doubt that a retirement settles as saved. The half hour at `2705123`, or above 80,000 records/s. A full disk.
Adding machines to a cluster whose memory is full. Two nodes down at different sites.
