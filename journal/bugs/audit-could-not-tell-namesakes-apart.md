# The audit log could not tell two people of one name apart

Some providers let people change `preferred_username`. Somebody who took a colleague's name was then recorded as that colleague, and no line showed the difference.

**Found by** a reviewer, from reading.

**Cause.** A sign-in's id was one hash of the person and the time, so nobody could trace it to a person.

**Fix.** The id has a hash of the provider's `sub` alone, and then the time. An auditor can compute that hash for each account.

**Not chosen.** With `sub` as the default name, notes and alerts would be signed with opaque strings.

**Test.** `SignOnTest.theIdOfASignInTellsApartTwoPeopleWhoGiveTheSameName`.

**Cost.** None. The console still shows the name that the provider gives.
