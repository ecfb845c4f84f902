# Twenty seconds of wrong clocks stopped all ingest for a day

Two sites of three were a day ahead for 20 s. After they were set right, every batch was refused, and T was 24 hours in the future.

**Found by** a review of the documents, and then shown on real processes.

**Cause.** The agreed time followed a step of any size after 7.5 s, and a sealed epoch cannot be opened again.

**Fix.** A step ahead that no node has seen pass waits for a hundredth of its size, and one of over two hours is never taken by running nodes. Status says so, and names the remedy. A node that restarts meanwhile takes the others' time, and waits with them.
A single machine that was suspended still follows after 7.5 s, since the others' time is already there. [A cold start](cold-start-with-clocks-ahead.md) is not guarded.

**A bug in the first fix.** A tester, on real processes, set most clocks three hours *behind* for 20 s. The time followed them back, and then took the way forward for a leap, so ingest stopped until all nodes were restarted.
A time that the node has already reached, or that T has, now counts as seen. `ClockFaultTest.batchesAreTakenSoonAfterClocksThatWereHoursBehindAreRightAgain` shows it.

**Test.** `batchesAreTakenAsSoonAsClocksThatLeaptAreRightAgain` and `aTrueLeapOfADayWaitsUntilAllNodesAreRestarted` in `ClockFaultTest`, and `AgreedClockTest`.

**Cost.** After all machines were suspended together, batches are refused for up to 72 s in place of 7.5 s. If that was for over two hours, an operator must restart the cluster. Gossip has one more state of the clock.
