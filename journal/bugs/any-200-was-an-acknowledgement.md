# Any server that said 200 acknowledged a batch

One of the URLs given to `tercet ingest` led to another server, which answered everything with `{"status": "ok"}`. When the first node died, the command reported
4,950 records as acknowledged and exited with 0. The cluster had none of them. In the same way a question got zero triangles, and an erasure "succeeded".

**Found by** a tester, on real processes.

**Cause.** Fields that were missing from a reply were read as 0.

**Fix.** In both clients an acknowledgement must have a stamp and an answer a watermark, or the next node is tried. The replies to changes have no field in common,
so the Java client sends a change only to a server that has just answered `/livez` as a node does.

**Test.** `TercetClientTest.aServerThatSaysYesToEverythingIsNotTakenForANode`, and its twin in `clients/python/test_tercet.py`.

**Cost.** A change takes one more round trip, and a proxy in front of the nodes must pass `/livez` on.
