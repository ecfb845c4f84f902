# A node waited for voters that only its file named

While several voters were being replaced, a voter that restarted with the new file never came back, and T froze. If all voters were leaving, the new nodes never joined.
The waiting voter's log pointed to `trustVoterDisk`. With that, it and an empty successor formed a second quorum, and acknowledged batches that the real cluster never got.

**Found by** testers, on real processes.

**Cause.** A node knew only the voters of its file, and those were the successors, which do not vote until the change is nearly over. The change in turn waited for that node.

**Fix.** A node goes by the newest committed topology that its disk or any other node has, and takes a seat only if the registry gives it that seat. See [the design](../finding-the-cluster.md).
It costs one small file, `standing/nodes`, and up to 2 s at a start without that file.

**Tests.** `FoundingTest.aVoterRestartsWithAFileThatNamesNoOtherRunningNode` and `DiscoveryTest`.
