# The console showed what was not so

**Found by** a tester, in Chromium against real processes. The table has the cases.

| It showed | It now shows |
|---|---|
| "Was fraud" for a number that joined its ring after the verdict | The last verdict that covered the number, or "Joined after the verdict" |
| No line for an analyst who reopened an alert | The line |
| "In no alert" for a number without its country code | A question about the country, in every field for a number |
| "Your reason is saved", when it had replaced an earlier one | A question first. A listed number says "added by", so that a threshold is credited to nobody |
| "All is well" with links down, with a reserve of a quarter, or under the banner of a dead node | A warning with what to do, or that the health is not known |
| The moment of the return to Watch as the time of a change | The two looks between which it happened |
| "Nobody is followed" when the watch-list could not be read | That it cannot be read |
| A first call that is known to the minute or the day, with seconds and milliseconds | Only what is known, and that days are in UTC |
| A refusal over the next alert | The refusal with the id of its alert |

**Cause.** Each screen filled a gap in what it knew with the most common case.

**Fix.** Each says what it knows, as in the table.

**Test.** `ConsoleEditsTest` has a step for each.

**Cost.** A number's page reads each of its alerts that has an earlier verdict. In CSV files, first calls are shorter, and `changed_at` has become `changed_after` and `changed_by`.
