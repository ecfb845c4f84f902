# Scheduled backups stopped once the authority was replaced

After the steps of the manual, `backup --every` kept running and took no more backups, although a new command worked.

**Found by** a tester, on real processes.

**Cause.** Each backup made its own clients, but the one that asks whether a backup is due was made once, with the certificates and addresses of that day.

**Fix.** That client is made anew each time too.

**Test.** `BackupCommandTest.aScheduleFollowsItsClustersFileWhenThatChanges`.

**Cost.** One more connection in each period.
