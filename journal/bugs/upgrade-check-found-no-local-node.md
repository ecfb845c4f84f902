# `upgrade check` found no node of an old local cluster

Against a running local cluster of format 8, `tercet upgrade check -c DIR` said that every node "does not answer".

**Found by** running it against `7af7dd32` for the first time. Its tests had only described clusters to it.

**Cause.** Format 8 cannot describe itself, so the check reads each node's `/metrics` at the host in the topology. A local cluster's nodes reach each other at emulated hosts, and serve clients at another.

**Fix.** For a local cluster, the check uses the host of the clients' URLs.

**Test.** `bin/upgrade-with-stop` now runs the check before the stop. It needs the old release, so it is not part of `bin/test`.
