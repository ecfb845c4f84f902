# An export failed as soon as the cluster gave its T up

`tercet export` ended with `history_gone` after a pause of three minutes, a change of plan, or a restart of all replicas of a part. A backup already read such a part again.

**Found by** a reviewer, in the manual.

**Cause.** The command made one attempt.

**Fix.** It starts again at the present T, up to three times, unless its user has named a moment.

**What is left.** Nodes with under 1 GiB of free disk keep no T beyond `history_s`, since ingest needs that room more. A longer export then fails four times over, and says why.

**Test.** `ExportCommandTest.anExportWhoseTIsGivenUpStartsAgain`.

**Cost.** An export that cannot succeed takes four times as long to fail.
