# `trustVoterDisk` stayed on after the start for which it was given

**Found by** a code review.

**Cause.** The option skips the check against old disks. It was read whenever the voter started, also when it started again inside one process. Under systemd it goes into a file, where it stays until somebody remembers it.
A voter that came back months later with an old disk would have voted at once, even beside a running quorum.

**Fix.** Each value of the option works once (`Vouching`). Its use is noted on the disk before the voter starts, and then in the registry. The other voters report that note, so a disk that has forgotten it gains nothing.
The option no longer skips the questions to the other voters either. Beside a leader the voter catches up as usual, and it starts on the operator's word only if it hears enough others for a quorum.

**Test.** `OverridesTest.eachWordIsTakenOnceEvenIfTheDiskForgetsThat`.

**Cost.** While too few voters are left, each further restart needs the operator again.
