# One retention command could stop T, and run nodes out of heap

**Found by** a tester, on real processes. With heaps of 512 MB and a hub of 12 million contacts, `tercet retention 10s --yes` stopped T for over 80 s. Both nodes of the duty then ran out of heap, and one did so again after its restart.

**Cause.** `Sweep` made the timetable of departures from the window alone. A window under an hour has one lap, so all the edges of a hub that were due left in one epoch, whose changes stay on the heap until it is logged.

**Fix.** An era of retention can have a *pace*, which gives it more steps and laps. `Pacer` samples the ages of the edges, and of each large hub by itself, and looks one period beyond the horizon.
If too many are due, it publishes a paced era, and it returns to the usual timetable afterwards. A command that sets a window is checked in the same way, and after a long stop or a restore the horizon waits for a survey. [The rule](../../docs/dev/recounting.md#when-many-edges-are-due) is published, and the three recounts follow it.

| Option | Why not, or why |
|---|---|
| Each duty takes a fixed number of due edges in a step | Duties that hold the same edges must drop them in the same epoch, also while one is still copying them |
| Skip some visits, and keep the era | An age is one byte, and would wrap around. The sweep would also still read the whole graph every 20 s |
| Slow down once T is late | The rules are settled ten seconds ahead, so the step that is too large has been settled by then |
| **Look ahead, and publish an era** | Chosen. Ages already survive a change of era, and a wrong estimate costs only time |

**A bug in the first fix.** On three cores the first case kept its nodes, but T was 35 s old. A paced lap had 8 s to read the whole graph, and took 12 s. Laps now allow eight times as long for each edge, and a graph that is too large for the usual laps is paced even while nothing is due.

**Test.** `UnpacedWorkTest.theEdgesOfAHubExpireInSeveralEpochs`, `aHubThatGrowsUnderAShortWindowLeavesInSmallStepsAndNotEarly`, `aHubThatFallsDueWhileTheClusterIsStoppedLeavesInSmallSteps` and `PacingTest`. With a cramped tuning, the simulation's seeds with retention change their pace under faults.

**Cost.** Edges stay longer than the usual slack while they are paced. The hub above takes about an hour and a half to leave. Each change of pace takes one of the seven eras, of which one is always left to the operator.
While retention is on, each part is sampled eight times in a period or a window. Turning retention on or shortening it needs a replica of every part. An era without a pace is stored and swept as before.

**What a survey cannot see.** Edges that have not been counted yet. If counting stands still for longer than the window, only the refusal of batches bounds how many of those fall due together. `UnpacedWorkTest.aHubThatIsCountedOnlyAfterItsWindowLeavesInSmallSteps` shows that with slow processors, and is expected to fail.

**A failed attempt.** [A patch](../../experiments/horizon-waits-for-counting.patch) holds the horizon within a window of what has been counted and surveyed. The test still failed with it. Its window is 5 s, and the horizon must lead a fresh T by over 10 s. With windows of 15 and 20 s the same scene passed with and without the patch. So no test showed a gain, and it was not merged.
