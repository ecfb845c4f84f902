# After a restart, a dispute could be ended while graphs still differed

**Found by** a tester, by reading the code. A developer then staged it on real processes, with graphs from a copy of the cluster that had taken another batch. A few seconds after all nodes had restarted, `end-dispute` succeeded.

**Cause.** The registry remembers a dispute, but only the replicas' memory knew that they differed. `end-dispute` took silence for agreement. After a restart, entries were not compared for 10 s. A sample of dates was lost for good, since no new one is taken while counting stands still.

**Fix.** A replica that starts during a dispute reports that it is waking, until it has had its checksum for two rounds of comparisons. `end-dispute` refuses while any replica wakes. A sample that has differed is saved beside the replica, and is compared again in a dispute.

**What is left.** The next tester's wrong graph was behind the others. After a restart each replica has only the checksum of its own last epoch, so none could be compared, and `end-dispute` succeeded. The dispute came back within seconds, and no wrong answer was seen. Saving a checksum that has differed, as is done for dates, has not been tried. `DisagreementTest.norThatAWrongGraphWhichIsBehindDiffers` is marked `@KnownBug`.

**Cost.** The operator waits for 20 s after starting a node that has kept its graphs. A node that is down is not waited for, and is compared when it returns.

**Tests.** `DisagreementTest.aRestartDoesNotHideThatGraphsDiffer`, and `DamageTest.aDifferenceOfDatesOutlastsARestart`. In the same run on real processes, the command was now refused until the wrong node had been emptied.
