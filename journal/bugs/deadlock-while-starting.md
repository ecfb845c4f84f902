# A node that started under load could hang for good

**Found by** a [recorded history](../evidence.md): after everything was killed and started again under load, one node of ten never joined, and even
`/livez` hung. `jstack` saw no deadlock.

Requests ran on virtual threads. One that loads a class cannot leave its carrier, and the first requests all need the same classes. So both carriers waited
for a jar's lock. The main thread held that, and waited for another lock inside the JDK, whose next owner was a virtual thread, which needed a carrier.

**Fix.** Requests and the node's timers now run on ordinary threads. Only protocol tasks are virtual, and they run one at a time, so they cannot
fill the carriers.

| Not chosen | Why |
|---|---|
| More carriers | Each waiting request takes one |
| Send a few requests before opening the port | It covers only the paths that we think of |
| A watchdog that halts the node | It needs somebody to start the node again, into the same crowd |

The price is a thread for each request in progress, up to the 8,192 connections that a node allows. The race was seen once and no test forces it;
`IngestTest` only holds the rule.
