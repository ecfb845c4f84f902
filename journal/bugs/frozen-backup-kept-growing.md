# At a frozen T, each scheduled backup added a set of files to one folder

The folder grew from 14 files to 62, and a long outage could have filled the place.

**Found by** a tester, on real processes.

**Cause.** A backup stores its files before it learns that an intact one with the same watermark is there. The manifest then keeps the earlier files, and nothing deleted the new ones.

**Fix.** Once its manifest is published and read back, a backup deletes those of its own files that no manifest names. Files of alerts or batches that have not changed are kept in the same way. Those that have changed stay until the folder is pruned, since another command at the same watermark may be about to name them.

**Test.** `BackupTest.repeatsAtAFrozenTAddNoFiles`.

**Cost.** One more deletion for each such repeat.
