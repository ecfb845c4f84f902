# Faults on separate machines

On one machine, killing a process leaves the page cache intact, and clocks and links are emulated by our own code. So
the release archive was installed on 15 virtual machines (five sites of three; 2 cores and 8 GB each; Halvard's delays
and caps; TLS and tokens), and judged from a sixteenth by `bin/checker` with 40 analysts. A power loss here drops what
was not fsynced. The machines' processors may differ by a factor of two, and their traffic is tunnelled.

**No run lost an acknowledged edge, gave a wrong answer or moved T backward. Freshness broke when a node lost only some
of its peers, and [two such cases are still open](bugs/partial-partitions.md).**

| Run | Commit | Length, records/s | Records saved | Verdict |
|---|---|---|--:|---|
| 1. Rolling restart, power, clocks, a full disk | 89862e2 | 13 min, 100,000 | 70.6M | 48 questions got [a 429 instead of a 503](bugs/audit-log-on-a-full-disk.md) |
| 2. A site destroyed | 85af200; its replacement 1ad7b16 | 9 min, 100,000 | 48.9M | All held |
| 3. 39 random faults | bb60fd9 | 31 min, 80,000 | 141.7M | **351 answers were up to 20.8 s stale; two sites acknowledged nothing for 17.6 s** |
| 4. A full disk, power and links again | 59b4cc9 and the routing fix | 5 min, 80,000 | 17.9M | All held |
| 5. Partial partitions, on purpose | the same | 4 min, 80,000 | 15.0M | **T 46.9 s stale; no acknowledgements for 45 s** |

Each is `bin/checker record cluster.json H --seconds S --rate R --seed RUN`, then `bin/checker judge H --faults F
--clock-error-ms 50`. Median staleness was 0.9 s, but 1.3 s in run 5. Judging run 3 took 10 minutes.

## Following the deployment guide

The nodes were ready about 15 s after their first start. The guide did not say where the operator's `tercet` comes from,
or how to protect the secrets; now it does. The machines had no systemd, so **the unit has been parsed by
`systemd-analyze verify` but never run**; its command ran by hand, as the user `tercet`.

Each port was probed in plain text, over TLS with no certificate, and with a foreign one. The nodes' and ZooKeeper's
ports hung up, stayed silent or failed the handshake. BookKeeper said "unauthorized" to plain requests of both protocol
versions, and failed the handshake after STARTTLS. HTTPS said 401. With a node's certificate, the same probes of the
nodes', BookKeeper's and ZooKeeper's client ports were answered.

A rolling restart of all 15 took 4 min 13 s. A node stopped within 0.8 s and was ready 8 to 19 s later. Each restart
cost 3.8 to 7.6 s of staleness, as much as a crash: lanes are not handed over on the way down.

## Power, clocks and a full disk (runs 1 and 4)

| Fault | Result |
|---|---|
| Power, one node | Staleness 6.6 s; whole 13 s after its start |
| Power, a site | Fresh 18 s after its start |
| Power, everywhere, under load | Fresh 25 s after the start (run 4: 24 s) |
| Power, everywhere, idle, with 98M edges (after run 3) | The same counts, fresh 41 s after the start |
| One site's clocks step to +1 h, -1 h and back; another's by 5 s | Staleness 2.1 s at most, with no excuse given to the judge |
| One disk is full for 40 s | Every site refuses with `disk_full`, and resumes by itself; staleness 2.0 s (run 4: 3.9 s) |

A restart does not recount, but it does load the graph, so it grows with the graph. In run 1 status looked perfectly
well while every batch was refused; in run 4 it named the disk.

## A site destroyed (run 2)

Madrid, which held ZooKeeper's leader, was cut off and its machines deleted. `site retire` came 33 s later. T was fresh
18 s after that and redundancy whole after 22 s, with about 10M records to recount. 128 batches were in doubt. Look-ups
said 503 until the retirement; 124 were asked about after it, and all got a 404, the first within 3.2 s. None had been
saved, so this run does not show a doubt that ends in a 200.

`site restore` was given when two of the three new machines were up. The new generation took over 47 s later, with
staleness of 7.3 s at most. **After a retirement T stays frozen for the whole recount**: one in run 3, of 85M edges, took 76 s.

## Random faults (run 3)

Ten kinds were shuffled and dealt from seed 20270104, each lasting 8 to 30 s, with 20 s or more between them, whether
or not the cluster had recovered. The graph grew to 98M edges and 202M triangles. Times count from the fault's end.

| Fault | Times | Longest staleness | Fresh after | Whole after |
|---|--:|--:|--:|--:|
| A node is killed | 3 | 1.8 to 5.0 s | throughout | 10 to 18 s |
| A node loses power | 4 | 2.6 to 6.8 s | throughout | 12 to 19 s |
| A node is paused | 4 | 3.7 to 7.6 s; **20.8 s** | | 1 to 3 s |
| A node is isolated | 4 | 3.9 to 5.7 s | throughout | 3 to 4 s; 46 s |
| A disk is wiped | 4 | 2.3 to 4.7 s | throughout | 19 to 34 s; the last was not timed |
| A disk does 20 operations a second | 4 | 3.1 to 3.7 s; **16.9 s** | | |
| A link is dead one way | 4 | 5.0 to 6.4 s | throughout | throughout |
| A site is cut off | 4 | frozen | 4.3 to 6.5 s | 2 to 3 s |
| Two sites against three | 4 | frozen | 6.7 to 7.4 s; 12.9 s | 7 to 8 s; 14 s |
| A site loses power | 4 | frozen | 17 to 24 s | 22 to 29 s |

The figures after a semicolon are of faults 31 to 34. Twice in that stretch, oslo-1's links seem to have come back some
45 s after a partition was lifted; the second time, the network's own monitor said so. Nobody had planned that fault, and
it was the most useful of the run. The verdict stands as broken, and the 30 minutes have not been repeated since the fix.

## Also seen

- Run 4 refused 1,516 attempts with `falling_behind` at only 80,000 records/s: in its first seconds, and while links were
  rerouted. Runs 1 and 2, at a higher rate on earlier commits, refused none for that reason.
- ZooKeeper prints a "Removing file" line to standard output for each snapshot or log that it purges.
