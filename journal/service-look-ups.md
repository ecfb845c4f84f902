# Look-ups for a service

## The problem

Call screening wants 20,000 single look-ups a second from a node, with a p99 of 10 ms, beside the ordinary load. An analyst's token waits for a line in the audit log for each new number, and a trial used up its daily quota in under four minutes. Only an operator's token had no quota, and that can also erase subscribers.

## What was chosen

The role `service` only reads, and its requests are counted in memory, as batches are.

Every question is a task on the protocol's one thread, and often a call to the site's other node. So a service's look-ups of one tally that arrive within a millisecond share a question. This was reasoned beforehand, and its gain by itself was not measured.

| Option | Verdict |
|---|---|
| Read the tally from HTTP threads | Rejected. Its table changes under the reader, and it is ahead of T, so an answer needs the log too. |
| Cache answers for one T | Rejected. Screening rarely asks for one number twice within an epoch. |
| Share a question whenever another is under way | Rejected. Questions would grow only once the protocol's thread was saturated, which is what must not happen. |
| Share one question among all numbers | Rejected. One number from a distant site would delay all the others by a round trip. |

## Results

`experiments/other-systems/measure look-ups`, three runs, with ten nodes, the load driver and the client all on one 32-core machine, without TLS. The client has 200 connections, and times each look-up from when it was due.

| 20,000 look-ups/s at one node | p50, ms | p99, ms |
|---|---|---|
| Seconds 9 to 27 after the node's first look-up, under 2M records/s | 4,074; 1,401; 52 | 7,195; 3,388; 544 |
| Afterwards, with no records arriving | 2.5; 2.1; 2.3 | 7.0; 5.0; 5.7 |

None failed, no batch was refused, and T stayed 1.0 s old. **The target is met without load, and missed under it.**
Under load a queue built up early and had drained by the end of each run, so the node then answered more than 20,000 a second. The likely cause is that 9 s is too short a warm-up while ten JVMs compile at once, but that is a guess: the run was too short to show a steady state, which was a mistake.

Two more waits are suspected, and neither is measured. A local answer waits for an fsync each time T advances (`LocalProgress`), and a look-up waits while its tally commits an epoch (`Store.settled`).
