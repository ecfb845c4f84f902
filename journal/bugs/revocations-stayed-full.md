# A full list of revocations stayed full for good

A cluster [keeps at most 12,000 revocations](revocations-without-a-bound.md), and then tells the operator to replace the token key. That ended all tokens, but the list stayed full. So no single token could ever be revoked again.

**Found by** a tester, by reading. It was shown on the simulated runtime, and not on real processes.

**Cause.** Nothing ever took an entry out of the list. Nodes cannot do that by themselves, since the record does not say which key a revocation was for, and nodes with the old key run beside those with the new one for a while.

**Fix.** Replacing the key has a last step, `tercet token revoke-older`. It revokes every token that was created before the caller's, with the one entry that a restore also uses, and drops the entries that this covers.
So no token comes back, whichever key a node has, though [the ids of unlisted tokens need more care](revoke-older-revived-a-token.md). The entries for later tokens stay, and so does the caller's own token.

**Test.** `TokensTest.theRemedyForAFullListMakesRoomAndBringsNoTokenBack` and `aTokenFromAClockAheadCannotRevokeThoseThatAreYetToBeCreated`.

**Cost.** There is one more command, and one more route. The order of tokens is that of their issuers' clocks, so create the new ones on one machine.
