# A sample that found wrong results halted the sound site

A home site computed wrongly, and its shadow's [sample](../copying-shadow.md#the-sample) found that. Both of the shadow's nodes halted, and no dispute began. So nothing kept the wrong counts from being answered once those nodes had started again.

**Found by** `StandbyTest`, when [a change of admission](../seen-counted.md) gave it a new course. It was not seen on real processes.

**Cause.** A shadow stops copying just before a sample, but one chunk of changes may reach past it. The replica then computes an epoch that its log already has. A difference between the two was taken for a fault of that node alone.

**Fix.** Such a replica now reports that it disagrees, as it does when checksums differ. That puts the cluster in dispute, which outlasts restarts.

**Test.** `StandbyTest.aSampleFindsAHomeSiteThatComputesWrongly`, and `RewriteTest.aReplicaThatComputesSomethingElseThanItLoggedDisagrees`, which needs no timing.

**Cost.** A node that computes one of its own epochs differently after a rewind now stops all answers too, until an operator ends the dispute. Its first result may already have been counted, so that is the safe side.
