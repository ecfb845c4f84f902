# Letters that were typed while a note was saving closed other alerts

**Found by** a tester, in Chromium against real processes. An analyst pressed Ctrl+Enter and went on typing. `k` opened another alert, and `b` closed it as benign.

**Cause.** The panel was made inert during a save, which took the focus out of the note box. The page then took the letters for its keys.

**Fix.** Only the buttons rest during a save. The box keeps the focus, also after a click on Add, and only the saved words leave it. Typing can miss a box in other ways too, so the keys do nothing from a letter that is no key until a pause of a second. A key that does nothing says so, also while an alert is loading or saving.

That left a word which begins with `f` or `b`: "but nothing shared", typed after a click on a member, closed the alert as benign. So [a key now waits for Enter](../console.md#decisions), and a clicked button gives up the focus, since the next space would press it again.

**Test.** `ConsoleEditsTest`, in the steps `whatIsTypedWhileANoteIsSavingGoesIntoItsBox`, `typingOutsideABoxClosesNothing`, `aWordThatBeginsWithAKeyChangesNothing` and `aVerdictByKeyIsAnnouncedAndCanBeUndone`.

**Cost.** A change by key takes two keystrokes. After a slip onto a wrong letter, the keys rest for a second.
