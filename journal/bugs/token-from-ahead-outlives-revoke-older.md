# A token from a clock that is ahead outlives `revoke-older` or a restore

**This bug is open** for tokens that are not listed, or whose false date has passed.

**Found by** a reviewer, from reading.

**Cause.** Both revoke by date, and a token's date comes from the machine that signed it.

**Fixed in part.** `revoke-older` now also revokes, by its id, each listed token that is dated before the operator's own, however far ahead both are. It does the same for a listed token that is dated over a minute in the future while the operator's is not, since nobody can tell when that was made.

**What is left to try.** [A name's revocation](revoked-name-misses-a-token-from-ahead.md) uses a mark in place of a date. That does not fit here as it is, because the tokens that must survive are signed before the command, and those after a restore are often signed without the cluster. Until then, revoke such a token by its name, or replace the token key.

**Tests.** `TokensTest.revokingOlderTokensEndsListedOnesFromAClockAhead`, and `alsoOneThatIsNotListed`, which is marked `@KnownBug`.

**Cost.** A token that really was made after the operator's, on a clock that is ahead, must be made again.
