# The first builds of format 6 cannot share a cluster with later ones

In a rolling upgrade from `01a97901`, an old node took over a lane that a new one had led. It failed again and again with "not a list of receipts of a version up to 2", and look-ups got a 503. The count stayed right.
Both builds say `format 6`, so neither refuses the other. Format 5 is not affected, and no build of format 6 has been released.

**Found by** a tester, on real processes.

**Cause.** [Batches and receipts got new versions](forgotten-batch-is-denied.md) while the format was unreleased, and `Build.FORMAT` stayed at 6.

**Still open.** Raising the format would end it, and has not been tried. If you run a build of format 6 from before `472aa4a9`, stop every node before you start a later one.

**Test.** `EarlierBuildsTest`, which is expected to fail. It compares the versions, and does not run the old build.
