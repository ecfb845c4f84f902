# One ring raised several alerts

Of 24 rings of 20 numbers that formed in random order, 8 raised two to four alerts each. The fragments stayed `new`, and did not point to the whole.

**Found by** a trial as a new user, on real processes.

**Cause.** Such a ring first shows as small groups with few members in common. When a later scan saw the whole, only the first alert took it in.

**Fix.** `Growth` lets one alert take in the others, preferring one on which an analyst has worked. They get `part_of`, and leave the lists. They are not deleted, because an alert is promised never to leave the feed, and its id may be in a message already.
A new group also joins an open alert, instead of raising one, if most of its members have just been linked to that alert.

| 24 rings of 20, with 90% of their links | Raised, formed in a minute | In ten minutes | Listed at the end | Recall on `Town` and `City`, 20,000 people |
|---|--:|--:|--:|--:|
| Without either | | | | 97.2%, 87.0% |
| Taking in alone | 51 | 54 | 24, 24 | |
| And joining by any recent link | 32 | 35 | 24, 24 | **66.2%, 53.4%** |
| And joining by links between quiet numbers (chosen) | 34 | 44 | 24, 24 | 97.2%, 86.3% |

**A wrong guess.** We thought that unrelated groups are hardly ever tied by recent links. But a ring whose members have 1,000 one-off contacts each is tied to half of a small town, and it swallowed a third of all other rings. So a link counts only if both ends have under 100 recent ones.

**What remained.** The webhook and the feed still got the fragments that were raised before the whole was seen: 1.4 to 1.8 messages for such a ring. Holding all small alerts back would delay every real small ring, so [only the corners of larger groups wait](../dated-alerts.md#one-ring-one-message).

**Tests.** `DetectorTest.aRingThatFormsInRandomOrderIsOneAlert`, and `AlertsTest.openAlertsThatTurnOutToBeOneRingAreListedOnceAndPointToEachOther`.
