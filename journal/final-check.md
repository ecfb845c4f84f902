# The final check

Made by someone who wrote none of the system, first at `6da5669` and again, after the two fixes that this led to, at `7cb9021`.
Everything ran on four virtual machines of 8 cores and 32 GB, each with a whole local cluster and its clients.

**No history lost an acknowledged edge, gave a wrong answer or moved T backward. Freshness and ingest failed when a node at
every site died at once. T fell 103 s behind when a node died under heavy overload, and answers stalled on two cold clusters.**

## All 2,048 default seeds

These are what `SimulationTest` runs on 32 cores, here through `Seeds FIRST COUNT 8`. The cramped variant is not part of
`bin/test`, and was not run.

| Commit | Seeds | Failed | Why |
|---|--:|---|---|
| `6da5669` | 2,048 | 30, 489 | T was 16.0 and 15.1 s old: [a real bug, in two places](bugs/partner-that-just-failed.md) |
| `7cb9021` | the first 1,024 | 488 | The audit waited for a paused node: [the test was wrong](test-changes.md) |
| `008cdf0`, which changes only that test | 2,048 | none | 729,184 batches, 841,746 answers. Through one fault T was at worst 13.8 s old (seed 1477) |

The margin is thin, and any change of timing deals new runs, so a later commit may well meet a seed that fails.
`PlantedBugsTest`, `CheckerTest` and `GossipTest` passed at `008cdf0`.

## Histories

Five sites of two nodes behind Halvard's links, with 40 analysts: `checker record` for 330 to 340 s at 50,000 records/s, then
`checker judge`. Each cell is one run, and gives the longest staleness unless it says otherwise.

| Run | Fault | `6da5669` | `7cb9021` |
|---|---|--:|--:|
| Nodes | ZooKeeper's leader is paused; killed and wiped; isolated | 7.5; 4.0; 5.8 s | 7.1; 4.1; 6.1 s |
| | A voter returns with an old disk; a node with a corrupt one | 4.1; 4.4 s | 3.7; 4.5 s |
| | A wiped node is killed again while it catches up | 2.9 s | 2.6 s |
| | The second node of every site is killed, for 18 s | **27.7 s** | **28.8 s** |
| | *Records saved; verdict* | 15.0M; **2 broken** | 15.6M; **2 broken** |
| Links | One is starved; another dies too; one is dead one way | 6.2; 3.9; 3.6 s | 8.6; 3.4; 3.6 s |
| | A site is cut off; a 2-3 split: fresh after | 3.7; 4.1 s | 4.8; 4.5 s |
| | A site's clocks step by 3 hours; and back | 1.9 s; ran into the next fault | 1.9; 1.4 s |
| | All are killed, and a voter's disk rolled back: fresh after | 26.1 s | 39.3 s |
| | *Records saved; verdict* | 15.3M; all 18 held | 15.0M; all 18 held |
| Change, over TLS | A node is added; a replan, during which one is killed | 9.3; 8.0 s | 7.0; 6.8 s |
| | A site is lost and retired: fresh after | 25.4 s | 20.0 s |
| | It reappears, is wiped, and is restored | 3.9 s | 3.5 s |
| | Another is destroyed and retired: fresh after | 26.6 s | 20.1 s |
| | *Records saved; verdict* | 14.5M; **1 broken** | 14.2M; all 18 held |

At `7cb9021` only:

| Run | Records saved | Result |
|---|--:|---|
| Halvard's `audit.py --surges` at 100,000/s for 200 s: a wiped voter, a pause, a site cut off for 30 s, a dead and a starved link, a site destroyed and retired | 18.5M | Nothing broken in 8,418 answers. Staleness: median 1.0 s, and 32.5 s at most, freezes included |
| 600,000/s for 100 s, with Singapore's four links at 2 Mbit/s for 50 s | 41.3M | 7,885 refusals. Staleness 6.4 s while narrow, 12.6 s in the whole run. **1 broken**, by the script |
| 3M/s for 70 s from a cold start, and a node killed for 18 s | | No verdict: the recorder grew to 20 GB, and the kernel killed it |
| The same, with the recorder's heap held to 8 GB | 68.1M | 3,239 refusals for lack of room. **Staleness 102.9 s; 3 broken** |

### The failures

- **Overload** broke `WATERMARK_IS_FRESH` (3,485 of 3,705 answers). T passed 15 s of age about 16 s after the kill, and was
  fresh again only 100 s after the load ended, so far too much had been admitted. The batches were large, 75,000 records on
  average, and ten nodes and the recorder shared 8 cores. Before the kill, no site gave a default answer for 27 to 28 s
  (`ANSWERS_GO_ON`), and one look-up got a 429 that the checker does not allow (`ERRORS_ARE_EXPLICIT`). It was [diagnosed later](bugs/overload-and-a-death.md).
- **A node at every site** broke `WATERMARK_IS_FRESH` (319 and 354 answers) and `INGEST_GOES_ON` (24 to 25 s at four sites). In the
  first run's logs, six takeovers waited 22.5 s, until the dead nodes were back. A takeover must learn where the log ends, and only the two
  nodes with its open ledger know, so *two* dead nodes at different sites should be enough. That is the safe choice, but the
  documents named only the loss of both replicas. They now name this too; the system is unchanged.
- **The cold TLS cluster** broke `ANSWERS_GO_ON`: four sites gave no default answer for 19 to 29 s, within the first 40 s of
  load, while a node was being added. Most requests timed out at the recorder, and the machine's load average later read 84. Handshakes on
  cold code, repeated after each timeout, are the guess. Nothing was done about it, so **the second run's pass is not a fix**.
- **The narrow run** broke `WATERMARK_CATCHES_UP` because the script declared a fault that ended 3.4 s after the last recorded
  answer, which was 0.9 s old. It was not run again. An earlier start of it was stopped within a minute, unjudged, to free the machine.

## Which promises this shows

| Promise of the README and `docs/` | Here |
|---|---|
| The 18 checks of [guarantees.md](../docs/guarantees.md): survival, exactness, stamps, resends, look-ups, order, freezing, watches, explicit errors | Each was tried, with the results above |
| No node trusts its disk; nodes start in any order; a retired site changes nothing; T stays fresh through a restore, a replan or one site's wrong clock | Held |
| An acknowledgement means *fsynced* at two sites | A history of killed processes cannot show it. The simulation and [real power loss](separate-machines.md) do |
| Resends are known for an hour; subscribers' past is kept for 15 minutes; lanes are trimmed; a restart does not recount | The runs are too short and small, and the last two are not visible to a client |
| `memory_full` and `disk_full`; a node that loses only some peers ([known to fail](bugs/partial-partitions.md)) | Not tried |
| Rings, status's causes, the console, Kafka, roles and revocation, the audit log, the limits on clients, rates and memory | Not in these histories. They rest on their own tests and measurements |

## The demo

`taskset -c 0,1 tercet demo`, from built jars in the release's layout, in a terminal. The console's address came after 17.1 s, and it
served the page. `/v1/rings` showed a planted ring, still forming, after 23.5 s, and the demo announced it after 25.6 s. Half a second
after Ctrl-C it had exited, with none of its 7 processes and no folder left. An earlier try (17.4, 23.8 and 25.9 s) did not stop at
Ctrl-C, because our script had started it with SIGINT ignored; SIGTERM stopped it cleanly.

## The README's two commands, from a clean clone

Run on a 32-core machine whose Maven cache was already filled.

- **`bin/test`**, through `.ci/run`, at `008cdf0`: 34 minutes. All 2,048 seeds and all 15 fault tests passed, and every other test
  but one: a cluster failed to start, through [a race in the local launcher](bugs/one-byte-command-line.md). After the fix that
  test passed; the whole suite was not run again. The thinnest margin was on narrow links, at 13.1 s of 15.
- **`bin/tercet demo`**, at `cf7a912`, in a terminal, while fault tests ran beside it: the address after 51 s, the build
  included, and a planted ring 11 s later. Ctrl-C left nothing running.
