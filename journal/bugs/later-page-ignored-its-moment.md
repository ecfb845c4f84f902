# A later page ignored `min_watermark` and `at`

**Found by** a tester, on real processes. The second page of contacts, of triangles or of an export was asked for with a newer batch's stamp as `min_watermark`, and came at the first page's T.

**Cause.** Each listing built a new moment from its cursor, and dropped what the caller had asked for.

**Fix.** All pages must have one T, so `Watermarks.resolvePage` refuses a `min_watermark` beyond it, and any other `at` that does not move an export on. Our clients and the console no longer add their newest T to a later page.

**Cost.** A library of format 9 that asks or sends something between two pages gets a 400 for the second. No node can spare it that, because its request is the very one that must be refused: a cursor with a newer batch's stamp.
At first the refusal began with each node's upgrade, and a tester showed that an upgrade then stopped such programs. So it begins when format 10 is finalized, and the libraries are updated before that. Until then a later page ignores `min_watermark`, as the old nodes beside it do.

**What was left as it is.** `at` comes before `min_watermark`, which then only waits. The released Java client sends its newest T with every `at`, so a refusal would have stopped its backups and exports in the middle of an upgrade. A caller who names a stamp gets just that stamp.
An export that is in the middle of a move also finishes that move before it goes on to a still later `at`. We refused this at first, which would have stopped every reader that names its newest T with each page.

**Test.** `MovedExportTest.aLaterPageIsRefusedRatherThanGivenAtAnotherMomentThanWasAskedFor` and `OldDataTest.librariesOfFormat9CanReadLaterPagesUntilTheUpgradeIsFinalized`.
