# A change of plan never ended while reads of the graph were slow

**Found by** seeds 5100079, 5100117 and 5100119 of the simulation, which have a cramped tuning. It has not been seen on real processes.

**Cause.** Before each stage of a change of plan, every duty is asked for a sample of 20,000 edges. A replica read on until it had them all or its 9 s were over, so five samples could outlast the operator's patience, and the stages came up to 45 s apart.

**Fix.** A scan of edges now ends its page after half a second, as a search for triangles already did. A sample is then smaller, and an export takes more pages.

**Test.** `GraphReadsTest.aSlowScanOfEdgesReturnsShortPagesInTime`.
