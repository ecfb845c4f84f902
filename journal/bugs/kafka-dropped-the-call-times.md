# The Kafka source read the times of calls, and did not send them

With `--time-field`, every edge got the minute of its arrival as `first_seen`. A backlog would have looked sudden.

**Found by** the option's first run against a real broker. It was never in a release.

**Cause.** The time went with each batch as far as the one call that sends it, which used the overload without a time. Each step had a test, and no test went through them all.

**Fix.** `ClusterDestination` passes it on.

**Test.** `KafkaSourceTest` reads `first_seen` back from the cluster.
