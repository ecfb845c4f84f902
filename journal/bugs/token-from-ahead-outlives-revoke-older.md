# A token from a clock that is ahead outlives `revoke-older` or a restore

**This bug is open** for a token that the cluster first sees when its false date has all but come.

**Found by** a reviewer, from reading.

**Cause.** Both revoke by date, and a token's date comes from the machine that signed it.

**Fixed in part.** `revoke-older` now also revokes, by its id, each listed token that is dated before the operator's own, however far ahead both are. It does the same for a listed token that is dated over a minute in the future while the operator's is not, since nobody can tell when that was made.

From format 10 on, every false date that the cluster gets to see counts against its token.

- The list notes when a token was listed before its own date, and `revoke-older` goes by that moment, also once the date has passed.
- After `revoke-older` or a restore, a token that is dated over a minute in the future is refused. The node then revokes its id, so that it does not come to life at that date.
- A token that `token create` makes with the cluster named gets [a mark](revoked-name-misses-a-token-from-ahead.md), which proves that it is younger, whatever its date.

**What is left.** A token that is signed on Monday, without the cluster and on a clock that says Friday, has the same claims as one that is signed on Friday. If the cluster first sees them on Saturday, it must treat both alike. So the only cure is to refuse both.

**A failed attempt.** [A patch](../../experiments/marks-for-all-tokens.patch) does that: after `revoke-older`, every token but the operator's own needs a mark. The open test then passed, and `aTokenFromAClockAheadCannotRevokeThoseThatAreYetToBeCreated` failed, since an honest token that is signed later without the cluster is refused. It was not kept, because what it breaks is far more common than the bug.

- The manual's commands sign tokens without naming the cluster, and such tokens would never work again.
- Tokens that were handed out between the operator's and the command would stop at once, although the manual says that they stay.
- Signing with the cluster named needs a quorum. An operator whose token has expired could not get one during an outage.

An operator who must be sure replaces the token key, or revokes the name.

**Tests.** `TokensTest.revokingOlderTokensEndsListedOnesFromAClockAhead`, `alsoOneThatIsNotListed` and `aFalseDateThatTheClusterHasSeenCountsAgainstATokenAlsoOnceItHasPassed`. `soDoesOneThatItHasNotSeen` is marked `@KnownBug`.

**Cost.** A token that really was made after the operator's, without the cluster and on a clock that is ahead, must be made again with the cluster named.
