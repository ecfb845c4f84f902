# The nodes of a local cluster ran out of a small heap for no good reason

**Found by** a tester, on real processes, who set `TERCET_JAVA_OPTS=-Xmx512m` on a large machine.

**Cause.** A local cluster sized the young generation for the heap that it would have chosen itself, at up to 512 MB. That left hardly any old generation in a heap that the user had made smaller.

**Fix.** The initial heap and the young generation follow the heap that is in force.

**Test.** `SizingTest`.
