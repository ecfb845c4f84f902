# The simulation blamed the cluster for two things that it did itself

**A batch was "stamped after its `not_after`"** in 18 of 3,896 seeds. A producer could send a new batch again in the moment before its first attempt chose a limit, and that attempt carried none. The judge now excuses a batch only if one of its attempts really had no limit.
The seeds and their traces did not change. `CheckerTest.aBatchIsStampedLaterThanEveryAttemptAllowed` shows that the judge still bites.

**T "never caught up"** with seed 11000058. Every machine had lost power under retention, so T [rightly waited for an operator](../../docs/emergencies.md#the-time-has-leapt-ahead).
The simulated operator acts only if no machine can have seen the time pass, and it took a machine that was added after the stop for such a witness. Such a machine now counts only once it has noted its clock in the registry.
Our first fix went by when the machine first ran a node, and a reviewer showed that it helped in some cases where the cluster needs no help.
