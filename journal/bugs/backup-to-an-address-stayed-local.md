# A backup to `gs://bucket` was stored in the working directory

The command and `backup verify` both succeeded, on a local folder named `gs:`.

**Found by** a tester, on real processes.

**Cause.** Whatever did not begin with `s3://` was a folder.

**Fix.** A place is refused if it is blank, has a colon before its first slash, or begins with a backslash or with a `~` that no shell has expanded.

**Test.** `BackupTest.anAddressIsNotTakenForAFolderInTheWorkingDirectory`.

**Cost.** A folder with such a name must be given with `./` or by its full path.
