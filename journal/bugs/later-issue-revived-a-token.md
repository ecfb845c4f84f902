# A revoked token came back when a colleague first used his own

A token was revoked by its id. After `token revoke-older`, and the first use of a spare operator's token, every node accepted it again. It took sixteen unused operators' tokens between the one that gave the command and the revoked one.

**Found by** a tester, on real processes.

**Cause.** The command dropped the id of every listed token that the valid issues did not admit just then. But a token names only its last 16 issues, so a younger one can look older, until an issue that it names is admitted.

**Fix.** An id is dropped only if the command's own token names that token's newest issue, which proves it older without a clock. With `--key-replaced`, an earlier date is enough. Any other id stays until its token has expired and left the list.
A listed token that the command reports as revoked, and that may be younger by its issues and its date, is now revoked by its id too. It used to come back in the same way.

**Test.** `TokensTest.aTokenThatTheListCallsRevokedStaysSoWhenALaterIssueIsAdmitted`.

**Cost.** The command makes less room in a full list, unless the key has been replaced.
