# A new cluster on few cores let in more than it could count

**Found by** a tester, on real processes, in one run of four. Ten new nodes shared eight cores, and T became 17 s old. On 15 cores it stayed under 4 s.

**Cause.** A lane that has been idle has measured no speed, so `BacklogLimit` let it take at least 50,000 records unseen. Ten lanes thus took half a million, however few cores they had.
On the simulated runtime that alone made T 18 s old, when counting was slow. The real run was not traced, and its 40 analysts may have had a part in it.

**Fix.** That least allowance is now 100,000 records for all lanes together. Nodes with three threads or more never used it, and take as much as before.

**Test.** `UnweighedBatchesTest.aNewClusterLetsInNoMoreThanItCanCount`.

**What is left.** Five new nodes on three cores of a busy host were offered 50,000 records a second, which was several times what they could count. They took only their 100,000 records at first, but T still became 19 and 21 s old in two runs.
It reached 11 s in one run without the weighing of batches, and 7.5 s in one at `789b7753`. A batch that its lane would refuse is therefore no longer weighed. In one run since, T was at most 11 s old, sampled every 5 s. Later runs showed that [this least allowance is itself too much](least-backlog-on-slow-machines.md) for such machines.

**Cost.** On nodes with one or two threads, a burst that reaches an idle cluster is held back sooner, until its first batches have been counted.
