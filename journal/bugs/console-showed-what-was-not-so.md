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

## More of the kind

A later trial in Chromium found these. `ConsoleEditsTest` has a step for each.

| What it showed | Why | What it shows now |
|---|---|---|
| "All is well. Every node is up", with a site retired | Retired sites were left out so that they would not count as faults, and nothing else named them | Which sites are retired, and that no records are taken there |
| "0 alerts changed", when one had | A change without a reply was counted as refused | How many changed, how many may have, and how many did not |
| "Not saved" for 20 s after a retry had saved the note | A message lasted for a fixed time | The message goes once the note is confirmed or seen |
| "This node does not answer", for a token pasted with "…" | The browser refuses to send that character in a header | That the token is not whole |
| "Long before the ring formed" in the Report, for a link with a date | The picture's notion of an old link was used for the table too | The date |
