# Two builds of format 6 misread each other

In a rolling upgrade from `01a97901`, an old node took over a lane that a new one had led. It failed again and again with "not a list of receipts of a version up to 2", and look-ups got a 503. The count stayed right.
Both builds said `format 6`, so neither refused the other. No build of format 6 was released.

**Found by** a tester, on real processes.

**Cause.** [Batches and receipts got new versions](forgotten-batch-is-denied.md) while the format was unreleased, and `Build.FORMAT` stayed at 6. `FormatPinTest` noticed, but its pins were edited.

**Fix.** The format is now 7, so those builds and this one refuse each other. The upgrade from format 6 was not run on real processes.

**Test.** `FormatPinTest`, and `EarlierBuildsTest`, which compares the versions and does not run the old build.
