# Two damaged replicas could not mend each other

**Symptom.** With the third replica down, two that were damaged in different places both said that nobody had a good copy, although every entry existed. The tests of the earlier storage found this when they were moved to shard files.

**Causes.** There were three.

- Pages could be exchanged only between files of the same epoch, and a full disk or a small memory makes those differ.
- A file whose first sector was lost went to `set-aside/`, where nothing read its other pages.
- A replica that is not whole is not scrubbed. It went on offering a damaged file as intact, so the other never tried anything else.

**Fix.** [Salvage](../replicas.md) from a file of another epoch; a file that was set aside stands in as a damaged one; and a replica checks the pages that it sends.
`DamageTest.filesOfDifferentEpochsMendEachOther` and the engine's `RepairTest` hold them.
