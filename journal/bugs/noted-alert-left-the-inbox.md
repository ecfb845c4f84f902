# An alert with a note left the inbox when its ring merged with another

The note was still stored, but no list showed its alert, and the alert that took it in did not have the note.

**Found by** a tester, who read the change that lists one ring once. No release had this bug.

**Cause.** A part of another alert stays listed only if it has been taken up, and a note alone changes neither the state nor the owner.

**Fix.** Such an alert is not taken in. The ring then has two alerts, which costs less than a note that nobody sees.

**Test.** `AlertsTest.anAlertWithOnlyANoteStaysListedWhenItsRingMerges`.
