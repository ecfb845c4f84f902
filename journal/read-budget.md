# A budget for reads

**The problem.** One analyst, well within her quotas, kept 50 look-ups open, each of 999 busy numbers as they were 100 s ago. T froze for 40 s, and ingest stopped at another site.
Such a look-up undoes every change of every number. It ran on a thread of its own, went on after its caller had given up, and was sent to every replica in turn because it was slow.

| Option | Verdict |
|---|---|
| Count those look-ups as searches, four to a token | It leaves the sum over tokens and nodes unbounded, and the next costly question would need a rule of its own. |
| Estimate a question's cost at the door | The cost depends on how often its numbers changed, which only the tally knows. |
| A fixed number of questions at a time on each node | A cheap question would wait seconds behind a costly one. |
| Let reads work in slices, on a few threads, the shortest first | Chosen. It needs no estimate, and nothing on the wire changes. |

**How it works.** Each node has one `ReadBudget`. A `Read` waits for a thread before each slice of about a megabyte. After four slices it is *costly*. Costly reads share a third of the node's threads, all reads share half, and one
is always left for the cheap ones. So a node of one or two threads still gives reads two, of which one may be costly. Each slice that a read has had lets newer ones go ahead of it, but only by 300 ms, so nothing starves.

A slice that has lasted 2 s [is stuck](bugs/group-unanswered-after-damage.md), and no longer counts.

A read ends 1.2 s before its caller would give up, with `429 too_costly`, or with `503 overloaded` if it was cheap and the node was slow. A deadline alone would have made a hub unanswerable after
hours of a frozen T, so a long walk is remembered as far as it got, and the next attempt goes on from there.

The nodes that do the work do not know who asked. Fairness comes from the door, where a token runs four searches and about 2,000 numbers' worth of look-ups at a time. A question whose client left while it waited there is not run.

**Measured** on three sites of one node each, on five cores of a shared machine, for 40 s each, with a producer at another site. One run each.

| Open at once | T was at most | The producer's batches | The flood's replies |
|---|--:|---|---|
| 50, before | 40 s old | 4 acknowledged, 9 refused | |
| 50 | 0.4 s | 335 acknowledged, none refused | 102 answers, 206 of 429 |
| 1,000, before | 45 s | 4 acknowledged, 11 refused | |
| 1,000 | 0.6 s | 330, none refused | 97 answers, 5,907 of 429 |
| 200 from four tokens, 55 to 70 s back | 1.9 s | 319, none refused | 96 answers, 1,097 of 429 |

During the last run, forty analysts who shared one token asked every kind of question with pauses of a second. All 1,203 were answered, in a median of 0.14 s and at worst 4.9 s.

**Planted bugs.** With no deadline, `ReadBudgetTest` and `LookupTest` fail. With no limit on threads, `ReadBudgetTest` fails. With no turns at the door and no look at whether the client has left, three cases of `AnswersTest` in `http` fail.

**When the caller goes.** At first a read ran on until its deadline. Now each task has a `Caller`. The HTTP thread looks at its connection four times a second while it waits. `Hedge` then abandons its calls, as it does those that have
lost the race, and gRPC's cancellation tells the nodes that serve them, through relays too. A read looks before each slice. Cancelling the handler's task would have been less code, but a change must run to its end, and a surge window that is
cut short at any wait is left half slid.

A surge window or an index can take longer to build than any caller waits. With a plain deadline it would never be ready. So `SharedWork` goes on while questions keep coming, and ends 15 s after the last.

**What is left.**

- A search for rings is shared by all who ask about its window, and runs to its end or its deadline.
- A window is built on a third of the threads. We have not measured how much later a long one is ready.
- A slice that reads a graph holds that part's lock. It waits for its turn, but then runs outside the budget, one reader at a time for each part.
- None of this was measured at a high rate of ingest.
