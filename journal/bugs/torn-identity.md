# A crash during its very first write kept a new node out for good

**Found by** the simulation, seed 1000010, once nodes could be added in the middle of a storm of I/O errors. The bug is older than
that act.

**Cause.** A node labels an empty folder by writing the file `identity`. The sync failed, which left the file full of zeros. At
the next start the folder held a file that was longer than a label but had none, and such a folder is refused as somebody else's.

**Fix.** That one file holds no data, so a folder with nothing else counts as empty.
`WrongDiskTest.aFolderWithNothingButATornIdentityCountsAsEmpty` covers it.
