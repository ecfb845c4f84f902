# A new site's lane seemed to have lost the end of its log

**Seen** in seeds 6000021 and 6000028, after the first 16 seeds of that family had passed. A site had just been added, its lane's first leader failed, and nobody ever took the lane over again.

**Cause.** A new leader refuses a log that ends before an epoch which some graph has computed, since graphs used to read every lane. A new site's lanes are not read yet, so they may well be behind.
The first version excused only a log with no ledger at all, and these had one that was still empty.

**Fix.** The check applies only if the rules of that epoch read the lane.

Seed 6000030 found a second bug of the same kind. A node that had not yet heard of the site halted when its status named a lane of that site from another node's report. Status now leaves such lanes out.
