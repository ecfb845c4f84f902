# A removal left a node that could not start again

One of a site's two nodes was removed, and nothing warned. At its next restart the other exited, because its heap was too small for all the site's parts, and T froze.

**Found by** a tester, on real processes.

**Cause.** A node checked its heap at each start, but `replan` checked only the disks.

**Fix.** `replan`, also as a dry run, asks for the heaps of the nodes whose share would grow, and refuses with the option to set (`node.HeapCheck`). That can take 5 s if a node is out of reach. A node that is down is not checked.

**Test.** `HeapCheckTest`.
