# Batches hung at a stuck lane and at a paused node

**Found** at full rate on separate machines. After a power loss everywhere, one machine stayed away. The lanes whose log
ended on it could not fail over, which is by design: the other copy has restarted, so it cannot vouch for the log's end.
But every batch for them waited 8 s to be told "between owners", and the producers' windows filled up. A client that had
sent a batch to a paused node waited 15 s, and came back to that node after its next refusal.

Each wait had a timeout of its own. A lane could take 3 + 5 + 5 + 8 = 21 s over a batch that was forwarded with 16 s.

## The fix

- **One deadline.** A batch gets 4.8 s when its body has been read. Encoding, retries, the forwarded call, the admission queue and
  the confirmation all draw on it. What has no stamp by then is refused, and what has one is in doubt.
- **A takeover says what it waits for.** Once no running bookie has anything left to say, the absent nodes go into gossip
  (`LaneWait`). Every node then refuses the lane's batches at once and names them, and status gives the command.
- **Batches without a producer go to another lane** if one has no leader or has stopped sealing. Those with a producer
  cannot: only their own lane can recognise a resend.
- **The client probes `/livez`** while a reply is overdue, and gives the node up after 3 s of silence. A plain timeout of 5 s
  would have cut off a large upload on a slow link every time, and hedging would have doubled the load during an overload.
- **A timeout covers the reply's body.** The JDK's ends with the headers, so any request hung for ever if its node paused just after them.

`DeadlineTest` and `TercetClientTest` hold these. The simulation's `REPLIES_IN_TIME` holds the 5 s under every fault.

With real processes on three sites, one or two runs each:

| | Before | After |
|---|---|---|
| A batch for a lane that needs the absent machine | Refused after 8.1 s: "between owners" | Refused after 0.2 s: "waits for oslo-2" |
| `tercet ingest`, whose first node is paused, with the start of its JVM | 17.2 and 17.3 s | 5.7 and 6.0 s |
| A batch for a paused leader, sent to its neighbour | Saved after 3.2 and 3.7 s | In doubt after 3.9 s, twice; so retries now go on for 4.3 s |

The 5 s start when the body has been read. Under a flood, with a node killed and a load average of 73, the checker's
slowest reply took 7.8 s, with its upload, its parsing and the checker's own delays. So the checker reports this figure, and does not judge it.

## Wrong guesses

We first kept a fixed second for the confirmation, which left 3.8 s to hold a batch. `AdmissionTest`'s unexplained pause
then refused 19 batches, because it needs 4.5 s. The reserve is now twice the log's last confirmation time, from 0.1 to 1 s.

We also left encoding outside the deadline, as too quick to matter. The new check failed at once, on nodes that compute slowly.

**The price.** A batch that needs more than 4.8 s to cross a narrow link is now in doubt, where it once had 8 s; a resend
with a producer waits for the same write. A failover that takes over 4.3 s now shows as refusals that producers retry.
