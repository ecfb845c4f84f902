# Ordinary files were refused, for reasons that misled

Pairs with a `+`, or with Excel's byte-order mark, were told to have "two numbers and a comma between them". Rows that ended in a delimiter, files without a header, and Parquet with unmarked strings or decimals were refused.
Parquet under another suffix was printed on the terminal. A backfill token loaded a whole file before it learnt that it may not `--wait`.

**Found by** two testers, with files as other programs write them.

**Cause.** The options chose between three paths through the reader, and each path knew different things.

**Fix.** All text takes [one path](../files-as-they-come.md#one-reader), and Parquet is known by its first bytes. `--wait` asks for the count once before anything is sent, and only a refusal of the token stops it there.

**Tests.** `OrdinaryFilesTest` and `IngestCommandTest.aTokenThatMayNotWaitIsToldBeforeAnythingIsSent`.
