# The command never tried its later URLs

The first three URLs were those of a site that was cut off, and the fourth was healthy. `tercet count` gave a stale local answer each time, and `token revoke` failed.

**Found by** a tester, on real processes.

**Cause.** A node takes 5 s to say that it has no quorum. The client stopped going through its nodes once its patience of 10 s was used up, and fell back to a local answer.

**Fix.** Each site is asked once, however late it is. A node that is given by its URL counts as a site of its own.

**Test.** `TercetClientTest.soIsOneThatComesAfterThePatienceHasRunOut`.

**Cost.** If no node answers, a call can outlast its patience by about 5 s for each URL or site.
