# An alert that an analyst had worked on was in no folder

**Found by** a tester, in Chromium against real processes. A note was added just as the alert became a part of another, or such a part was handed back. And an alert that was given to "Bob" was not in the folder of "bob".

**Cause.** A part was listed only while somebody had it or it was closed. Owners were compared letter by letter.

**Fix.** A part is listed once any analyst has worked on it. The filter by owner ignores case, and the console warns of a name that it has not seen. Refusing the note was considered, but would have left notes that are already hidden out of sight.

**Test.** `AlertsTest.aPartThatAnAnalystHasWorkedOnStaysListed`, and the step `aTypedNoteGoesWithTheAlert` of `ConsoleEditsTest`.

**Cost.** Such a part must be closed as well as the whole ring.
