# A joining voter hid a restore, and one old disk rolled the registry back

Of five sites, two were retired, and then restored while one of the other three voters lagged. The second restarted and could not reach the leader. The third came back on a copy from before the restore, while the restored sites were down.
Those three formed a quorum without the newest writes, and nodes halted.

**Found by** an attack on [an earlier fix](joiner-elected-an-old-disk.md), on real processes.

**Cause.** At a cold start, the most advanced report says who is retired, since a good disk would know of a restore. Here the only good disk that knew had been set aside by the joining voter, whose report said nothing.

**Fix.** A voter that runs on an empty state reports the retirements that it was told of as it started. It counts at a cold start only if it knows of all those that the most advanced report names (`ColdStart`).
Otherwise the old voter waits until a restored one is back.

**Test.** `ColdStartTest.aJoiningVoterIsAWitnessOnlyOfTheRetirementsThatItKnows` and `RemainingMajorityTest.aJoiningVoterReportsWhoWasRetiredAsItJoined`.

**Cost.** None is known, apart from that wait.
