# Success that was reported, and not done

**Found by** a review that ran each command on real processes, and then looked for what it had promised. [One page](../success-that-was-not.md) has the choices.

| What happened | Cause | Test |
|---|---|---|
| A token that was revoked by its id before its first use still worked | The id was stored as a name | `TokensTest` |
| A restore brought revoked tokens back, and gave alerts ids that Kafka already had | It went on from what the backup knew | `RestoreTest` |
| `backup --full` at a frozen T returned the last incremental backup | A watermark that was there counted as done | `BackupTest` |
| Another cluster built its backup on the first one's | A backup did not name its cluster | `BackupTest` |
| A backup from the future stayed the newest | The highest watermark won | `BackupTest` |
| `verify` passed a wrong total, and hung on a backup that built on itself | A manifest with a good checksum was believed | `BackupTest` |
| Empty backfills from any producer switched off all alerts | A backfill needed no right, and marked a stamp instead of edges | `AlertsTest`, in `http` and in `engine` |
| The audit log lacked the contacts that were shown, and the last of three changes | It recorded the question, and thinned changes out like look-ups | `AuditTest` |
| A note with half a surrogate pair got a 500 | Nothing checked that text could be encoded | `AlertsTest` in `http` |
| Eight of eleven notes kept an erased number, and so did owners | The pattern needed the country code, and only notes were searched | `SpellingsTest`, `AlertsTest` in `engine` |
| An erasure of 400 numbers held T back, with long lists | Each number compiled a pattern for each entry, on the protocol's turn | None, since it is a matter of speed. On real processes, the command failed after 24 s before, and took 2.5 s after |
| A restored alert named a number that was erased before the backup | `erase --again` skipped earlier erasures | `ForgettingCommandsTest` |
| `tercet retention 0` was accepted after a leap of the clocks, and the graph was deleted | The horizon had followed the leap, so the change came after it | `LeapTest` |
| `cluster up --restore` stopped a cluster that was catching up | It waited for a fixed time | `WaitingTest` |
| One analyst grew a page of alerts to 7 MB | Notes were limited one by one | `AlertsTest` in `engine` |
| Nobody was told of an overdue erasure | Only a command looked | `PrivacyTest` |
| `tercet retention 90 --yes` meant 90 seconds, and an owner's control characters reached the terminal | Neither was checked | `ForgettingCommandsTest` |
