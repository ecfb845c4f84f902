# After a restart, a dispute could be ended while graphs still differed

**Found by** a tester, by reading the code. A developer then staged it on real processes, with graphs from a copy of the cluster that had taken another batch. A few seconds after all nodes had restarted, `end-dispute` succeeded.

**Cause.** The registry remembers a dispute, but only the replicas' memory knew that they differed. `end-dispute` took silence for agreement. After a restart, entries were not compared for 10 s. A sample of dates was lost for good, since no new one is taken while counting stands still.

**The first fix.** A replica that started during a dispute reported that it was waking for two rounds of comparisons, and `end-dispute` waited for that. A sample of dates that has differed is saved beside the replica.

The next tester's wrong graph was behind the others. After a restart each replica has only the checksum of its own last epoch, so none could be compared, and "cannot tell" was answered as "no difference". The timer ran out, `end-dispute` succeeded, and the dispute came back within seconds.

**The fix.** The timer is gone. `end-dispute` itself asks every live graph and tally for its checksum (`engine.Comparison`), and each must be empty or have what the furthest had at the same epoch. A replica that cannot tell fails the call, and with it the command.

| Option | Why not |
|---|---|
| A third answer in the replicas' own comparisons, with a state in gossip | It tells of a match some seconds ago, and adds state to every replica for a command that should never be needed. |
| Refuse whenever two replicas remember no common epoch | Nothing is copied in a dispute, so after a restart right replicas stand at different epochs. The operator would have to empty good copies. |

So the furthest graph works its earlier checksum out from its change log, whose records name each shard's checksum before and after (`store.Digests`). A tally has 15 minutes of them anyway.

**Cost.** A replica that is damaged, half copied, or behind the start of the others' logs must be emptied. A node that is down is not waited for, and is compared when it returns. The calls are new, so a dispute cannot be ended while a node runs a release of format 10.

**Tests.** `DisagreementTest.aRestartDoesNotHideThatGraphsDiffer`, `norThatAWrongGraphWhichIsBehindDiffers` and `aRightReplicaThatIsBehindNeedNotBeEmptied`, and `DamageTest.aDifferenceOfDatesOutlastsARestart`. In the same run on real processes, the command was now refused until the wrong node had been emptied.
