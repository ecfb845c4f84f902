# A request waited for its whole timeout at a machine that had restarted

At [the real size](../where-time-goes.md), one acknowledgement took 15 s and one answer 9 s when a node lost power. Python would have waited for 30 s.

**Found by** those figures, which are exactly the Java client's timeouts for a batch and for a question. The logs were gone.

**Cause.** A request that has been sent whole hears nothing more on its connection once the machine has forgotten it. The clients probe `/livez` meanwhile, but only a silent probe counted.
That machine was back at once with nothing running, so it refused every probe. A router that reports a dead host as unreachable looks the same.
Our tests had only paused a process, which is silent, or killed it, which closes its connections.

**Fix.** A request is given up once probes have been unable to connect for over a second. That is 1.4 s after it was sent in Java, and 1.6 s in Python. It is then in doubt, and is sent to the next node like any other.
The first refusal is not enough, since a node that is stopping closes its port, and then still replies for a second.

**Test.** `TercetClientTest.aBatchLeavesANodeThatHasLostPowerWithoutWaitingForItsTimeout`, `itIsInDoubtThoughLaterConnectionsAreRefused`, and `test_a_node_that_has_lost_power_is_given_up_though_its_machine_refuses_the_probes`. Without the fix they take 15, 15 and 30 s, and fail.

**Cost.** None that we know of. Behind a proxy that answers the probes from other nodes, the proxy must notice the loss.
