# A recount or a backlog ran past the memory budget

*This bug was in the earlier storage, which has been removed.*

**Found by** reading, then shown on the simulated runtime. Only admission looked at the budget, and it can refuse only new
batches. With four sites 60% full, retiring one took the survivors to 114%, 115% and **169%** of their budgets. The default budget is
three quarters of what the heap leaves, so at about 133% a real node is killed; it would then load both generations again, and
be killed again, as would its peer replica. The recount after a lost tally reached 138% from 70%. A backlog had no limit either.

The site at 169% would not have fitted even without the old graph: the new plan gave it 1.8 times its old share. The planner
minimises traffic, and knows nothing of free memory.

| Option | Against it |
|---|---|
| Refuse the retirement | T is frozen until it happens |
| Always drop the old graph at once | Listings that need no lost site would fail, even with room to spare |
| Drop only generations that have lost a site | A lost tally, a restore or a wrong estimate still leaves two generations waiting for each other's memory |
| Stop everything at the budget | What was acknowledged just before refusals began would freeze T |
| **Catching up waits at the budget, and the older graph gives way** | T freezes during a change that does not fit |

**Fix.** `MemoryBudget`. Slices and tallies that are more than 15 s behind take smaller steps as room runs out, and wait when there is
none. A slice of an older generation closes its graph at 100%, or at 80% if it has lost a site, so that ingest is not refused
meanwhile. It goes on serving its first-seen log, and its tally goes on answering. Nothing of this is stored: a node that restarts
loads the old graph until it is short again. Status names the full nodes.

A related gap closed with it. The remedy for `memory_full` was "add machines", but a replan needed room for two graphs and so was
refused. Once ingest has stopped for lack of memory, it needs room for only one.

**Held by** `MemoryTest`, in which no node passes 103% of its budget, and a retirement at 70% stays under 90%.

**Real processes**, one run by hand without ingest: three sites of two nodes, 39M edges, budgets of 1,100 MB, the fullest nodes at 67%.
After a site was killed and retired, all four survivors let their old graphs go and peaked at 80% to 83%; both graphs would have
been 134% on the fullest. No shortage was reported, all 165 counts asked meanwhile were answered, and T was fresh after 91 s with the same totals, on a
machine at a load average of up to 160.

**Not done.** A plan that fits the survivors' memory. A way to add a few machines between 50% and 90% by accepting a frozen T.
