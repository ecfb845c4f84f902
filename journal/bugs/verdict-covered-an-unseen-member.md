# A verdict with `if_edges` covered a member that its author never saw

**Found by** a tester, on real processes. An analyst read an alert of ten members and 45 edges. One member was erased, a new number joined, and the verdict with `if_edges` 45 was accepted.

**Cause.** The number of edges stood for the evidence, which is true only while it never falls.

**Fix.** An alert keeps the numbers of edges that it had before each growth or erasure, and refuses such a number as a condition. That alone would leave some alerts with no safe way to a verdict, so `if_members` settles the case, and the console always sends it.

The first attempt kept only the numbers from before a growth, and so missed the very case, in which the alert is read before the erasure. Refusing every number up to the highest before an erasure was simpler, but would refuse verdicts on alerts that had only shrunk. A version of the evidence would not have helped programs that send only `if_edges`.

Older nodes skip the new field, so it needs no new format. It is not in backups, so a read from before an erasure, a growth and a restore is still not told apart without `if_members`.

**Test.** `AlertsTest.aVerdictCoversNoNewcomerWhoHasTakenAnErasedMembersPlace`.

**Cost.** Each growth or erasure stores one more number.
