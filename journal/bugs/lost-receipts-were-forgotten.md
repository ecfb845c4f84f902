# The next leader forgot that receipts had been lost

**Found by** reading. When both copies of the end of a lane's receipts are lost, the new leader notices, because the lane has been trimmed past the last receipt. Its look-ups then
say 503 instead of 404.

**Cause.** It knew this only in memory, and soon wrote newer receipts. The leader after it saw no gap, and would have denied batches that had been acknowledged.

**Fix.** The leader that finds the gap writes an empty record into the receipts' log, whose mark says how far the loss reaches. That record is trimmed when the lost receipts would have been.

**Held by** `ReceiptsTest.theNextLeaderAlsoKnowsThatReceiptsAreLost`, which fails on the old code.
