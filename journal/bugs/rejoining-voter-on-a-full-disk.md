# A voter that had begun to rejoin on a full disk kept the others from starting

A voter restarts on a full disk beside a quorum. It sets its state aside in order to join, and cannot make the empty one. From then on it gave the others no report, so a loss of power, or a restart of another voter's machine, left no quorum until space was freed. Nothing was lost.

**Found by** a tester, on real processes whose writes to the voter's folder were made to fail as on a full disk. The file system was not really full.

**Cause.** Such a voter reports on [its earlier state](restart-emptied-a-voter.md), which it reads [through hard links](refused-folder-was-changed.md) in a new folder. A full disk has no room for that folder.
It also still remembered its disk as the one that it had left, so it tried to vote at once instead of waiting, and failed each time.

**Fix.** If that folder cannot be made, the voter reads the earlier state through symbolic links in its memory folder (`StateView`). As with hard links, loading only renames and deletes the links, and never reaches the real files.
A voter that is about to join now clears its memory before it moves anything on its disk.

**Test.** `ColdStartFaultsTest.aVoterThatBeganToRejoinOnAFullDiskStillTakesPartInAColdStart`, and `StateViewTest` for the real files. The earlier clearing of the memory has no test of its own. The tester's case needs both changes, and passed with them on real processes.

**Cost.** Such a voter makes a small folder in `/dev/shm` for a moment, which stays until the machine restarts if the process is killed just then. A voter that fails as it begins to join can no longer vote at once after that.

A full disk could [also hold up a cold start](full-voter-holds-up-a-cold-start.md) if its voter was one of those that had to start.
