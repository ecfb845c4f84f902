# Revoking a name missed an unlisted token from a clock that is ahead

A token was signed with a date one hour ahead, and was neither listed nor used. `tercet token revoke NAME --unlisted` succeeded, and every node still accepted the token.

**Found by** a tester, on real processes. The token was signed by hand with the cluster's key, as `token create` would sign it on a machine whose clock is ahead.

**Cause.** Listed tokens were revoked by their ids. For the others, a revocation held the name and the cluster's time, and covered the tokens that were dated up to then. A token's date comes from the machine that signed it.
`token revoke-older` goes by dates too, for listed tokens as well.

**Options.** Tokens can be signed without asking the cluster. So once its date has come, such a token cannot be told by its date from one that was really created after the revocation.

- Refusing tokens that are dated in the future only makes the token's holder wait until that date. It would also shut out honest tokens whenever a node's clock is slow.
- Revoking a name for good would leave no way to give that name a new token.
- Accepting only tokens that `token create` has listed since was our first plan. But a token lists itself with its own signature, so its thief could make the same request. The list would also have to reach every node before the new token worked there.
- **Chosen: the proof goes into the token.** A name's revocation has a *mark*, a number above that name's last one. `token create` asks the cluster for it and signs it into the token. A token without the mark is refused, and nobody can add it without the key. No clock is compared, and a node needs nothing but the revocation.

`token create` signs a first token, which is refused, and uses it to ask for the mark. Listing a token reads the revocations through the quorum, so a node that gossip has not reached cannot hand out a token that is about to die.

**A trap.** `token revoke-older` used to drop the revocations of names, which would have revived this very token. They are now kept until the key is replaced, as unlisted ids are.

**What it costs.** A token for a name that was once revoked cannot be signed while the cluster is out of reach. Use another name then. Revocations that were stored before there were marks still go by dates, so an upgrade shuts nobody out.
`token revoke-older` and a restore went by dates for longer, until tokens named their [issues](../token-issues.md).

**Tests.** In `TokensTest`: `revokingANameEndsAnUnlistedTokenFromAClockAhead`, `aTokenFromAClockAheadCannotListItselfAndOutlivesNoRevocationOfOlderTokens` and `aMarkServesOnlyUntilTheNextRevocationWhateverTheDates`. `CommandLineTest` gives a revoked name a new token on real processes.
