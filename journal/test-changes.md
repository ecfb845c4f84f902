# Tests that were changed after they failed

When a fault test fails, the system is fixed, not the test. If the test itself was wrong, its replacement must be as
strict, and someone who did not write it checks that. Of five such changes, one held as it was and four had let something go.

| | Change | Was the old test wrong? | As strict? |
|---|---|---|---|
| a | An act first waits for a default answer at each site | Yes | No; restored |
| b | With 6 s of history, the audit's listing asks for 1,000 triangles a page | Yes | No; restored |
| c | `cramped.sed` puts 40 neighbours on a page, not 3 | Only as in b | No; undone |
| d | Runs that break off are judged too, and the planted one-copy bug is narrower | Yes | Yes |
| e | `GossipTest` excuses a node that has just started | Yes | No; restored |

**a.** With no answer yet, the freshness checker took T to be 0, so it failed a cluster that had done nothing wrong.
But the wait had no limit short of the run's 900 s, so a healed site could give no answer for minutes and pass. It now
fails after 15 s. A run that passes takes the same course as before.

**b.** The contract promises a 410 once a cursor's watermark has left the history. But a quarter of all clusters were no
longer required to finish any walk of small pages, so a 410 that came too *early* would have passed there. The audit
again asks for the page size that it drew. It accepts a 410 only if T, read before and after the walk, moved by more than
the whole history, and it demands the large pages too.

**c.** This changed the workload to avoid the failure that b later explained, and it left far fewer page boundaries to
get wrong. Pages hold 3 again. No walk is short then, so the cramped run drops the demand for large pages, and keeps the rule for
the 410.

**d.** A run that breaks off still fails, and now may fail for more reasons. Answers are compared with the recount only up to
the first batch in doubt; before, none were. The planted bug used to report *every* append as done, even one that had
already failed, which is a second bug. It now hurries only those under way. That is a subset of the old misbehaviour, and
the same two checkers must catch it.

**e.** A node that has just started has heard of nobody: without an excuse the test fails on that one node. But the excuse
covered any one node that was not yet settled, in every phase of two tests, and for the whole 2 s that settling takes.
Now only the restarted node is excused, for 500 ms, during which it must say that it is not settled.

## A planted bug that had gone missing

During this check `PlantedBugsTest.aWatermarkAdvancedByTimeoutIsCaught` failed: none of its 20 seeds caught the bug. The
checker was not at fault. The bug fired when one wait on a feed lasted a second, and since
[a fix](bugs/patience-with-the-dead.md) readers wait 250 ms at a time, so it never fired. It now adds up consecutive waits.
The second, the seeds and the checker are unchanged, and seed 0 catches it again.

## Runs after these changes

| Run | Result |
|---|---|
| `SimulationTest`, seeds 0 to 7, and the same-trace test | Passed. |
| Cramped, with pages of 3, seeds 0 to 119 | None failed: 44,889 batches, 50,613 answers. Of the audit's 31 walks under a short history, 29 finished and 2 got a 410 that was due. |
| `PlantedBugsTest`, `CheckerTest`, `GossipTest` | Passed. |

## A second reader

The repairs above were made by the person who had found them necessary, so [the final check](final-check.md) read them
again (`62097ca`, `c2a8611`, `d980411`). **All five are as strict as their purpose.**

| | Verdict |
|---|---|
| a | The 15 s are those of the promise, and are shared by all sites rather than granted to each. The limit draws no random number, so it changes no run. |
| b | The drawn page size is back, and large pages are demanded too. Two small margins remain. T is read just outside the walk, so a 410 that is early by the time of those two reads passes. And, as for every question of the audit, one good walk in 15 s is enough. |
| c | The workload is the original one. Only the demand that b added is dropped, and the rule for the 410 stays. Read, but not run again; `bin/test` does not run it either. |
| e | Stricter than the version that it replaced: every other node is checked throughout, the 6 s are the same, and the newcomer must call itself unsettled. |
| Planted bug | It fires on the same second of silence, and any chunk resets the sum. The seeds, the checker and the clean run without the bug are untouched. |

## f. The audit asked a paused node for a look-up

Seed 488 failed at `7cb9021` with "no node answers the look-up". A storm had paused a node, its site was retired, and nothing
woke it. The audit chose among *all* machines, and that node's one silence of 20 s used up the 15 s of patience. The test was
wrong: a paused node owes no reply. Since `008cdf0` a retired site's node is still asked, and whatever it says is judged, but the
demand goes to live nodes, and only their reply meets it. No limit, seed or fault changed. The final check wrote this change, and
handed it to someone else to check and commit.

## Checked by a third reader

| Change | Verdict |
|---|---|
| f | As strict. Live nodes keep the 15 s, a retired node's reply is still judged, and it can no longer satisfy the demand. |
| `AccessTest`: a question that cannot be audited gets 503, not 429 | As strict. It follows a fix to the system, and still names one status and one code. |
| `PlannerTest`: the fullest site holds under 38%, where it was under 1.3 times the emptiest | **Looser**, on purpose, and with almost no margin: it pins the price of [the hedge](routing.md). It is not a fault test. |

## Changes against chance failures

[The search](flaky-tests.md) changed these. No assertion, limit or seed changed.

| Test | What was wrong | Change |
|---|---|---|
| `LoadTest`, `ToyCluster` | The census asked through a client that asks once, unlike `tercet verify`. | It uses `TercetClient`, and the toy hangs up twice on each of its questions. |
| `OverridesTest` | It stopped a node 2 s after launching it. A bookie interrupted just as it binds keeps its port until the process ends, which a real node's then does. Seen once when starved, and 6 times in 6 with the 2 s cut to under 120 ms. | The 2 s begin once the bookie listens. |
| `HostileClientTest` (dripping clients), `IngestTest` (one token's memory) | Connections stayed silent while others were used, and the server closes those after 1 to 2 s. | Each is opened when it is needed, or makes a request first. The one that must stay silent still does. |
| `Served`, `HostRuntimeTest` | When starved, a cold JVM's first request outlasted the patience under test. | One request to a throwaway server comes first. |
| `RealNode`, storage's `TestCluster` | Their ports could be given to others while a node was stopped, or twice to one test. | Ports below 10,000, each used once. |
| `Broker` | Its ports were picked seconds before Kafka bound them. | A loopback address of its own. |
| `VersionWrapTest` | After `TlsTest` it inherited that test's ZooKeeper settings, and failed. | It applies the settings without TLS first. |
| All | Classes ran in the file system's order. | Alphabetical order. Tests in virtual time run side by side. |

New: `aCrowdThatAsksAgainAtTheLimitMakesWayToo`, `LauncherTest` and `noBlockIsEverybodysFirstChoice`.

## The recorder starved its own analysts

`checker record` made each batch, again for every retry, on the virtual threads that its analysts run on, and those are not preempted.
At 3M records/s on a share of 8 cores it recorded up to 39 s without an answer, while a separate client got
[every answer that it asked for](bugs/overload-and-a-death.md). Batches are now made once, on a pool of their own, and sent by an HTTP client of their own.
No check, limit, timeout or load setting changed. More attempts now reach the cluster: 12,000 to 16,000 refusals in that run, where
there were 3,700 to 6,800.

## Checked by a fourth reader

Every change to an existing test, the checker or the harness since `c852023`, read by someone who made none of them.

| Change | Was the old one wrong? | Verdict |
|---|---|---|
| The recorder | Yes: it timed its own starvation. | As strict. A batch's bytes depend only on the batch, so making them once sends the same. No check is touched, and the overload tests still fail unless something is refused. |
| `LoadTest`, `ToyCluster` | Yes: `verify` does not ask that way. | As strict. The planted miscounts must still be reported as `exact:`, so a census that gave up would not pass. |
| `OverridesTest` | Yes. | Stricter: the node must stay unstarted for longer. |
| `HostileClientTest`, `IngestTest` | Yes: they raced a timeout that is not their subject. | As strict. The new `lookUpsAreAnsweredWhileBatchesFillTheMemory` had the same race, and now asks first too. |
| `Served`, `HostRuntimeTest` | Yes, for what they test. | As strict, but neither can now notice a slow first request. The tests with real processes start cold. |
| Ports, `Broker`, the order, running side by side | Yes. | No assertion changed. The modules that run side by side have no static field that can be assigned. |
| `Rig`, `Gossipers`, `DecoderFuzzTest`, `FakeCluster`, `Ensemble` | No. | They only follow changed interfaces. |
| Odd seeds end with a partial partition | No. | Stricter. The act is appended and draws nothing beforehand, so every seed keeps its cluster and its earlier acts. |
| `WanTest`: one pair is parted, where a node was isolated | No. | **Looser; restored.** Which peers an isolation covers was no longer tested, and an isolation that cut nothing would pass the fault tests. |
| `cramped.sed` | It was not changed, and should have been. | **Looser; restored.** It shrank a buffer of credits that had been renamed. It now also [reaches the newer parts](simulation.md#the-newer-parts-cramped). |

`bin/test` now reads Maven's verdict from its output, so it was tried on a copy with one trivial test in each of the 22 modules
that have tests. Every test class of the three modules that it selects by name matches its pattern.

| Planted | Modules whose test ran | Exit | Stages named as failed |
|---|--:|--:|---|
| Nothing | 22, each once | 0 | |
| A failure in `checker`, `kernel`, `simulation` and `e2e` | 22 | 1 | All four |
| A test of `lane` that does not compile | 21 | 1 | All four |

## The full-memory test at full length

Its first run at full length broke `INGEST_GOES_ON`, and the test was wrong twice. The two minutes of ordinary load before the
script had already filled the 64 MB, and the half minute after it demanded acknowledgements from a cluster whose memory, as the test
itself says, never empties. Every refusal was `memory_full`, as promised. At full length the budget is now 320 MB, and the run ends 5 s
after the script, as the shortened one does. The shortened test is unchanged, and so are all checks.

## Checked by a fifth reader

The fourth reader's own repairs and the change above, read during [the second check](second-check.md) by someone who made none
of them. They were read, not run.

| Change | Was the old one wrong? | Verdict |
|---|---|---|
| `WanTest` isolates a node again (`c2d6523`) | Yes: an isolation that cut nothing would have passed. | Stricter. It pins the peers, for all and for named ones, and parts them by the code that `cluster isolate` uses. |
| `IngestTest` asks before it waits (`cd075c2`) | Yes: it raced the timeout for silent connections. | As strict. One request is added, and no assertion changes. |
| `cramped.sed` (`9069966`) | Yes: one rule matched nothing. | Stricter. Applied to the sources, each new rule changes a constant. It also shrinks `WarmUp`'s budget, which the simulation does not use. |
| Full memory at full length (`fc0e92c`) | Yes: it demanded acknowledgements where the promise allows refusals. | As strict. `memory_full` must still come, and answers must stay fresh through two minutes of it. Only 25 s more of the same go unobserved. Neither version tests a recovery from it. |
