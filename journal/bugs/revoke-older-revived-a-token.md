# `token revoke-older` brought a revoked token back

A token was signed on a machine whose clock was an hour ahead, was never used, and was revoked by its id with `--unlisted`. After `token revoke-older`, every node accepted it again.

**Found by** a tester, on real processes.

**Cause.** [That command](revocations-stayed-full.md) drops the revocations that its own makes needless. It took every revocation from before its moment to cover only older tokens. That holds for a name, but the cluster does not know when an unlisted token says that it was issued.

**Fix.** A revocation whose text has the shape of an id is kept, unless that token is listed and older.

A full list must still be emptied, so 6,000 such ids or more are dropped too. That is safe only once the token key has been replaced, which ends all of those tokens. At first the command did not ask, and so could still bring one back.
It now refuses, changes nothing, and names the remedy: replace the key, and say so with `--key-replaced`. It takes the operator's word, since the record does not say which key a revocation was for.

**Test.** `TokensTest.anUnlistedTokenFromAClockAheadStaysRevoked`, `theIdsOfUnlistedTokensAreDroppedOnlyOnceTheKeyIsReplaced` and `RevocationTest.theIdsOfUnlistedTokensAreKeptUnlessTheyFillTheList`.

**Cost.** The command may leave up to half of the list taken. Beyond that, it works only with a new key. Nodes of earlier builds refuse `--key-replaced`, so the command sends that parameter only if it is given (`TercetClientTest.aReplacedKeyIsMentionedOnlyIfThereIsOne`).
