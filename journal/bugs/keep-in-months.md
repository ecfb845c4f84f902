# `--keep 6m` deleted all backups but those of the last minutes

The span was meant as months, and the command exited with 0.

**Found by** a tester, on real processes.

**Cause.** `tercet retention` refused such a span, but `--keep` had a rule of its own, which refused only a bare number.

**Fix.** Both use `Span.requirePlain`, which also refuses `1m15d`.

**Test.** `BackupScheduleTest.whatIsKeptNeedsItsUnit`.

**Cost.** Whoever meant minutes must write seconds or hours.
