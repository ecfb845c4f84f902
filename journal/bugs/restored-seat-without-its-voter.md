# A site that was restored before its nodes had started cost the quorum its slack

**This bug is open.** One of four sites was retired, and then restored while its nodes were still down. Status said `redundant`, but one more death left no quorum. Status offered a retirement, which needs a quorum.
Nothing is lost. Starting the restored site's voter ends the stop, and starting the site's nodes before `site restore` avoids it.

**Found by** a tester, on real processes.

**Cause.** The leader gives [a retired voter's seat](retired-sites-keep-their-seats.md) back as soon as the voters that are present would still be a quorum, whether or not that voter is among them.

**What a fix needs.** The seat could return only once its voter is in step with the leader. That has not been tried.

**Test.** `RetiredVotersTest.aSeatReturnsOnlyWithItsVoter`, which is expected to fail.
