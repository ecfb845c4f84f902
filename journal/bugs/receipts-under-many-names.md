# One token could block a lane's named batches for two hours

**Found by** a code review. A real node took 540 empty batches a second from one token, which fills a lane's 2 million receipts in an hour, and costs no quota.

**Cause.** The room for receipts was [shared out by producer](receipts-that-blocked-a-lane.md), and the sender chooses that name. It could take a new one for each batch, or use up an honest producer's share.

**Fix.** A token has a share too, and a producer's share is counted for each token by itself. A receipt stores 16 bits of its token's hash, so the next leader counts in the same way.
Only the receipts of the last two seconds before a failover are counted for nobody. One pair of tokens in 65,536 has the same 16 bits, and so one share.

**Test.** `ReceiptsTest.aTokenLeavesRoomForOtherTokensWhateverNamesItUses`, `aProducerLeavesRoomForTheOthersOnItsToken` and `theNextLeaderKnowsWhoseTheReceiptsAre`.

**Producers that are at work.** A client that kept changing its name still blocked all others on its own token, if it sent 270 batches a second to a lane for two hours. We had thought that this had no cure, but a reviewer saw that only *new* names look like the flood's. The last 2% of the table are now kept for names with over twice the receipts of an average slot, which is about 55 when it is full. `ReceiptsTest.aProducerThatKeepsChangingItsNameLeavesRoomForThoseThatAreAtWork` shows that.

**Still open.** A producer that starts on that token during such a flood is refused, since a lane cannot tell a new name from a new producer. No batch is lost, since the refusal is explicit.

**Another token's names.** Any ingest token could also use up another producer's sequences. Our clients' default names are random, so no other token knows them. For chosen names we first designed three cures, and built none:

| Cure | Why not |
|---|---|
| A name belongs to the first token that uses it. | A producer whose token is replaced, or a Kafka partition that moves to another source, would be refused for two hours. A thief who comes first still blocks the name. |
| It belongs to that token only while it is in use. | A thief who takes the name during a pause then blocks all of the producer's batches, and not only some sequences. |
| Other content from another token is saved as a batch of its own. | A look-up names only the producer and sequence, so it would call one token's unsaved batch saved. Two programs that share a name by mistake would no longer be told. A batch could also pass for a resend, and so escape its quota and the limit on costs. |

No cure fits the names that are in use. The API lets one producer use several tokens, such as one for live calls and one for old ones, and promises a 409 for other content under any of them.
A lane gets the very same requests from such a producer as from a producer and a thief, so it cannot refuse only the thief.
So a name now says whose it is: one that begins with `token:NAME:` is taken only from tokens named NAME. A replaced token and a second one for backfills have the same name, a look-up needs nothing new, and nothing is stored. Tokens that list their producers would protect a name only if every other token had such a list.
`IngestTest.anotherTokenCannotUseUpTheSequencesOfANameThatHasAnOwner` shows that. A name without an owner is as open as before, so in `ReceiptsTest`, `anotherTokenCannotUseUpAProducersSequences` and `aProducerThatKeepsChangingItsNameLeavesRoomOnItsToken` are still expected to fail.

**Cost.** The receipts' records have version 2, and version 1 is still read. A receipt takes two more bytes of heap. The message that hands a batch to its leader has changed.
