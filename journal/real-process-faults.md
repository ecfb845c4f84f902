# Faults against real processes, under the audit

A first sweep of every kind of fault, looking for wrong answers and for stalls. Each row is one run of `audit.py --surges`
with 40 analysts on `carrier`, against `bin/tercet cluster up` on one 8-core virtual machine with 32 GB. Unless said
otherwise: two nodes a site, 100,000 records/s, Halvard's links. Ten JVMs overfill eight cores (load averages of 10 to 50), so
the times are on the slow side. Faults were `cluster` commands, signals and file operations; the scripts were not kept, and
`modules/verify/e2e` holds the lasting tests. Commits ran from af9570c to 8347cb3.

**No run had a wrong answer, a lost edge or a T that went back.**

| Faults | Longest staleness |
|---|---|
| Kill, pause and isolate three nodes in turn, among them the central voter | 5.5 s |
| Empty, old and corrupt disks, on a voter and on another node | 4.4 s |
| Five minutes of random single-node faults and bad disks, back to back, 50,000/s | 7.1 s |
| Four nodes restarted with SIGTERM | 4.6 s |
| TLS, three nodes a site, kills and pauses, 50,000/s, load average up to 94 | 7.8 s |
| Four nodes a site, wipes and pauses, 20,000/s | 4.6 s |
| Three sites, each voter killed; two sites, each node killed | 5.8 s; 5.2 s |
| A site cut off, the central one too, and a split of 2 against 3 | fresh 4 to 7 s after healing |
| One link cut, cut one way, or capped at 0.1 or 0.3 Mbit/s | 7.4 s |
| A site's links capped at 1 Mbit/s; every link at 2 | 5.8 s |
| A site down for 125 s, and killed again while replaying | fresh 9 s after its last start began |
| Both of a site's disks wiped at once | 18 s |
| Everything killed, and one disk wiped or rolled back | 26 to 30 s |
| A site killed, cut off or still alive, then retired | fresh 6 to 13 s after the command |
| A site's clocks off by 4 s to 2 h, then `cluster add` and `replan` | 2.9 s, no refusals |
| A disk filled to the last byte for 34 s | 4.3 s; ingest resumed within 1 s of freeing it |
| A memory budget of 30 MB | 3.6 s; refused at 28.7 MB |
| 1,500,000/s on a cold cluster that took about 600,000/s | 14.4 s, and 7.2 s once batches were held ([admission.md](admission.md)) |
| 90M records, 99% repeats, in 300 s | 1.7 s; the bookies stayed between 1.0 and 1.4 GB in all |

## Misses

- **Two cores, cold.** With the cluster and the audit pinned to two cores, the first half minute reached 17.4 s at 20,000/s
  (before batches were held) and 12.1 s at 5,000/s (after). The compiler took a sixth of the CPU. Later kills cost 6.2 s.
- **No path wide enough**: [bugs/narrow-everywhere.md](bugs/narrow-everywhere.md).

The other bugs were [a port taken while its node was down](bugs/port-taken-while-down.md), and a status page that said all
was well while a full disk stopped ingest everywhere. It now lists `shortages`.
