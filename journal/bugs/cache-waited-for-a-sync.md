# A node passed its memory budget while its syncs were slow

Caches borrow the memory that deltas do not need yet, and are told to give it back as the deltas grow. The task that shrank a replica's cache also synced its log. A call that came during a slow sync was missed,
and slow syncs are just when deltas grow, since rewrites wait for them. A trace showed a node's caches unchanged for a second while it reached 1.001 times its budget.

Each cache is now sized by a task of its own. With [the rule for late sites](../late-sites.md), `MemoryTest.epochsThatOutrunTheRewritesStayWithinTheBudget` passed the budget without that.
