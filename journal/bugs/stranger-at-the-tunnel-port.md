# A stranger at the tunnel port ended a node

800 tunnels each sent 1.5 MB without their first piece, and a node with a heap of 512 MB ran out of memory.

**Found by** a security review, on real processes.

**Cause.** What the tunnels hold was added up once in a tick, and then only one of them was closed. But a single turn of the loop reads from every connection before the next tick.

**Fix.** The sum is checked as frames arrive, and tunnels are closed until it fits. It now covers the tunnels that the node has dialled too, and a heap of under 1 GB has a lower limit.

**Test.** `TunnelsTest.strangersTunnelsAreClosedAsTheirPiecesArrive`.
