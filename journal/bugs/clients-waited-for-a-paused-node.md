# Clients waited for a paused node, and a failed erasure was carried out later

The first of a client's two nodes was paused. `tercet erase` took 62 s, never tried the other node, and exited with "out of reach". The subscriber was erased when the node woke.
The Python client's batch took 30 s.

**Found by** a tester, on real processes.

**Cause.** Only the Java client's batches watched for a pause. Everything else waited for its own timeout, which used up the client's patience. A change that got no reply was reported as if it had not been made.

**Fix.** Every request of both clients probes `/livez` while its reply is overdue, and is abandoned when that goes unanswered. A change is not sent to a node that is paused already.
One that was sent and got no reply is `in_doubt`, whatever later attempts are told.
The first version of this fix repeated such an erasure at the next node and reported success. The paused node then erased again, and took later records. So an erasure, or a new retention or webhook, is not repeated once it is in doubt.

**Test.** `TercetClientTest.aQuestionAWatchAndAChangeAllLeaveAPausedNodeInTime` and `aChangeIsInDoubtIfAndOnlyIfItWasSentAndGotNoAnswer`, `anErasureThatMayStillBeCarriedOutIsNotSentAgain`, and one in `clients/python/test_tercet.py`.
