# After one restart, two nodes' deaths stopped a site's named batches

A node was restarted, and status said `redundant` again. When a lane's leader and its partner then died, the lane failed over, but refused every batch with a producer for as long as both were down.

**Found by** a tester, on real processes.

**Cause.** While the node of [the third copy](death-beside-a-restart.md) was down, the lane's receipts went to a ledger with two copies, and a closed ledger never got a third.
A lane's own ledgers are soon trimmed. But its receipts are kept for two hours, and a new leader must read all of them.

**Fix.** The closed segments of the receipts' log are copied again as soon as a third copy can be had, and `redundant` waits for that.

**Test.** `LanePromisesTest.receiptsRegainTheirThirdCopyAfterARestart`.

**Cost.** Those receipts, of 32 bytes for each batch, cross to the partner site once more.
