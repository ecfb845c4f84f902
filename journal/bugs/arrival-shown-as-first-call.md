# Evidence gave the arrival of a record as the time of the call

A file with 45 calls over 45 days raised an alert that said "45 of their 45 possible links within 1 s". Under FIRST IN TOUCH it gave the time of the upload.

**Found by** a review of the documents, and then shown on real processes.

**Cause.** An edge has only its stamp, which is when its record was saved. The reason, the command, the console's exports and the analysts' page all spoke of it as the time of the call.

**Fix.** They all say "received".

**Test.** `DetectorTest` checks the reason, and `ConsoleTest` the exported column.

**Cost.** The column `first_in_touch` of the console's CSV is now `first_received`. Alerts that were raised earlier keep their old reason.
