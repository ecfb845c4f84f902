# A note was confirmed and not saved

An analyst wrote "Rang them. No answer.", and an hour later wrote the same words. Both requests got 200, and one note was kept.

**Found by** a tester, on real processes.

**Cause.** A note that equalled its author's last one was taken for a retry, however old that one was.

**Fix.** A retry is known by the `edit_id` that the client sends, and never by its words. An alert keeps a fingerprint of each of its latest 200 edits. The fingerprint covers the author and the whole edit,
so an id that is used again for something else hides nothing. A late retry of a verdict no longer undoes what was done since. The console and the Java client choose the ids.
The console also no longer says "Not saved" after `no_quorum`, since such an edit may still take effect.

**Test.** `AlertsTest.aRetryIsKnownByItsIdAndNotByItsWords` in `engine`.

**Cost.** A client that retries without an id can save a note twice. Pages of alerts have a new field, so their format is now 2, and format 1 is still read. A backup does not hold the fingerprints.
