# A key closed an alert that the filter had taken out of the list

**Found by** a tester, in Chromium against real processes. With one alert open, an analyst filtered for another and pressed `f`. The first became fraud. Esc also emptied the box while the filter stayed on.

**Cause.** Only Enter made the open alert follow the filter. Browsers empty a search box at Esc, and the box had lost its focus before it could tell the page.

**Fix.** A new filter closes the open alert unless that matches. Esc keeps the text. A key first brings the page up to its address, since the event for a changed address can come after the next key. Demanding that the open alert is always in the list was rejected, because an alert that has just been taken leaves New and must still take a verdict.

**Test.** `ConsoleEditsTest`, in the step `aKeyActsOnTheAlertThatTheFilterLeaves`.

**Cost.** Typing a filter opens the first match, which goes into the audit log.
