# Receipts could block all of a lane's producers

A lane keeps a receipt for two hours for each batch that has a producer, so that a resend gets its first stamp. Both
bugs were found by reading, and `ReceiptsTest` holds both.

## One producer filled the table

The table holds 2 million receipts, about 100 MB. One producer of 280 tiny batches a second filled it, and all others on
its lane were then refused for up to two hours.

Dropping the oldest receipts would break the promise about resends. Keeping them on disk would put a read on every
batch's path. A fixed share would either be too small for a lone producer or too large for ten. So a producer may hold at
most **eight times the room that is still free**, the dynamic threshold of shared switch buffers. One alone gets 1.78 million, and
whoever holds less than the largest producers always finds room. The refusal gives both numbers, and says what to do.

The count has to outlive a failover, so half of a batch's id is now a hash of the producer alone. A batch that is resent across the upgrade to this
version gets a new stamp, which changes no count.

**What is left.** A client that invents a new name for every batch counts as many producers, and can still fill the table.
It is then refused clearly, as is everybody on its lane. Producers are counted by 16 bits of their hash, so one in 65,536 shares another's limit.

## Lost receipts were waited for for ever

A new leader reads all receipts before it takes a batch with a producer. If both copies of an old ledger of receipts
were gone, it tried again without end, even after they had expired. The lane's log was not trimmed meanwhile.

Now it waits only while a copy may still exist, and names the machines. Once both have said that they lack a record, it skips
the rest of that ledger, logs an error and goes on. Until the lost receipts would have expired, a look-up that finds nothing says 503 and not 404.
