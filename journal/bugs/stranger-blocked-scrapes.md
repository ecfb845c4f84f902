# A stranger's unread replies made a node refuse scrapes

A caller without a token asked for `/openapi.json` on many connections, and read nothing. Scrapes from another address then got 429.

**Found by** a tester, on real processes, who attacked the fix in [unread-replies.md](unread-replies.md).

**Cause.** All callers without a token had one share of the quota for unread replies, and one of them could take all of it.

**Fix.** One address may hold only half of that share. Strangers at two or more addresses [needed another fix](strangers-block-scrapes-together.md).

**Test.** `LimitsOnStrangersTest.aStrangersUnreadRepliesLeaveRoomForScrapesFromElsewhere`.
