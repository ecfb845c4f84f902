# One token could block a lane's named batches for two hours

**Found by** a code review. A real node took 540 empty batches a second from one token, which fills a lane's 2 million receipts in an hour, and costs no quota.

**Cause.** The room for receipts was [shared out by producer](receipts-that-blocked-a-lane.md), and the sender chooses that name. It could take a new one for each batch, or use up an honest producer's share.

**Fix.** A token has a share too, and a producer's share is counted for each token by itself. A receipt stores 16 bits of its token's hash, so the next leader counts in the same way.
Only the receipts of the last two seconds before a failover are counted for nobody. One pair of tokens in 65,536 has the same 16 bits, and so one share.

**Test.** `ReceiptsTest.aTokenLeavesRoomForOtherTokensWhateverNamesItUses`, `aProducerLeavesRoomForTheOthersOnItsToken` and `theNextLeaderKnowsWhoseTheReceiptsAre`.

**Still open.** A client that keeps changing its name blocks the others on its own token, and any ingest token can use up another producer's sequences. Neither fix was tried.
A lane cannot tell a new name from a new producer. Names could belong to tokens, but a producer's resends must still be recognised after its token has been renewed.
In `ReceiptsTest`, `aProducerThatKeepsChangingItsNameLeavesRoomOnItsToken` and `anotherTokenCannotUseUpAProducersSequences` are expected to fail.

**Cost.** The receipts' records have version 2, and version 1 is still read. A receipt takes two more bytes of heap. The message that hands a batch to its leader has changed.
