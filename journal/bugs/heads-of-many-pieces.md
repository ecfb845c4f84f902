# A stranger ended a node with unfinished heads of requests

2,000 connections without a token each sent 6,400 fields `a:b`. That is within the 32 kB that a head may have, and it ran a node with a heap of 1 GB out of memory.

**Found by** a security review, on real processes.

**Cause.** Only a head's bytes were limited, but each field, each segment of a path and each parameter takes over 100 bytes of heap.

**Fix.** `BoundedHeads` counts the pieces while they are parsed. Jetty has no setting for that, so it extends Jetty's connection. Jetty's cache of fields, which takes 100 kB for each connection, is turned off.

**Test.** `LimitsOnStrangersTest.aHeadOfThousandsOfFieldsIsRefused`, and the test after it.
