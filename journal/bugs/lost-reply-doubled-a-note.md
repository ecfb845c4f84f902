# After a lost reply, a note was saved twice, or a verdict not at all

**Found by** a tester, in Chromium against real processes. A node died between saving a note and replying, and the next verdict saved the note again. In another case a verdict's reply was lost, a colleague reopened the alert, and the same verdict then seemed to work and did nothing.

**Cause.** The console kept one id for all edits of an alert until any succeeded. A node knows an edit by its id and its whole content. So the note inside a verdict was a new edit, while the second verdict was taken for the first.

**Fix.** A note is always an edit by itself, and keeps its id until it is confirmed or seen on the alert. Every other change gets a new id, since its conditions make a repeat harmless. Looking for the note on the alert before sending it again would not have been enough, because an edit in doubt can still arrive later.

One function now saves a change and its note for the panel and for the list. So a typed note also goes with an alert that is given away, handed back, or closed among many. It used to stay behind in the box.

That fix remembered only the length of an unconfirmed note, to keep its words out of the browser's storage. A note that was extended and sent again overwrote the length, and was saved as "X" and "X And more". The words are now kept as a draft is, so signing out deletes them. They are sent again unchanged, and what follows them becomes a second note. A note that was rewritten is a new note, so both versions appear if the first was saved after all.

**Test.** `ConsoleEditsTest`, in the steps `aNoteWhoseReplyIsLostIsSavedOnce`, `anUnconfirmedNoteThatIsExtendedIsNotDoubled`, `aVerdictWhoseReplyWasLostCanBeGivenAgain` and `aTypedNoteGoesWithTheAlert`.

**Cost.** A verdict with a note takes two requests. If only the second fails, the console says so, stays on the alert, and keeps the note in its box.
