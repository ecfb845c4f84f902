# `token revoke-older` brought a revoked token back

A token was signed on a machine whose clock was an hour ahead, was never used, and was revoked by its id with `--unlisted`. After `token revoke-older`, every node accepted it again.

**Found by** a tester, on real processes.

**Cause.** [That command](revocations-stayed-full.md) drops the revocations that its own makes needless. It took every revocation from before its moment to cover only older tokens. That holds for a name, but the cluster does not know when an unlisted token says that it was issued.

**Fix.** A revocation whose text has the shape of an id is kept, unless that token is listed and older.

There is one exception, so that a full list can always be emptied. If there are 6,000 such ids or more, they are dropped too. The steps for a full list replace the token key first, which ends all of those tokens.

**Test.** `TokensTest.anUnlistedTokenFromAClockAheadStaysRevoked` and `RevocationTest.theIdsOfUnlistedTokensAreKeptUnlessTheyFillTheList`.

**Cost.** The command may leave up to half of the list taken.
