# Folders that an earlier release had restored lost edges early

One release filled the data folders, and the next was the first to start them. Under a retention of an hour, about 25 of 3,000 edges then left before their window ended.

**Found by** a tester, on real processes.

**Cause.** The founding node built the first record anew from the restore's proposal, to give it the present addresses. That also gave it the running build's format and rules, here staggered laps, although the files' ages were written for plain ones.

**Fix.** Only the addresses are replaced. The cluster is founded in the proposal's format, and is upgraded like any other.

**Cost.** Such a cluster needs `tercet upgrade finalize`.

**Test.** `ProposalTest`.
