# A verdict on a part of a ring never reached the whole

**Symptom.** An analyst closed an alert as fraud, with a note, after another alert had taken it in. A colleague saw neither, and closed the other as benign.

**Found by** a tester, in the console.

**Cause.** A part pointed to its whole, but an edit changed only the alert that it named.

**Fix.** Every note on a part is copied to the whole in the same change, and so are those that it had when it was taken in. A part refuses a verdict, and names the whole. It does take the verdict that the whole has already, so that its owner can clear it from the lists.

| Not chosen | Why |
|---|---|
| Give the part's verdict to the whole | Its author has not seen the other members |
| Save it on the part, and tell the whole in a note | Whoever closes the whole from a list sees no note, and the ring then has two verdicts |
| Show the parts' notes when the whole is read | Each read would search all alerts for parts, and a backup would hold the notes twice |

**Tests.** `AlertsTest.aPartTakesNoVerdictButThatOfItsWhole` and `theWholeShowsEachNoteOfAPartOnce`. The simulation's judge takes an alert's last note for its last edit, and now passes over the copies.
