# T waits for storing replicas to wake if both sites of a duty lose a machine

Each of a duty's two sites loses a node at the same moment. Neither can count until a storing replica has woken, and T is stale if that takes over about 10 s. Nothing is lost or wrong.

**Found by** a developer, by reasoning, while [designing storing replicas](../storing-replicas.md#the-bound-on-waking). On real processes T reached 9.9 s. On the simulated runtime, with 3 s for each read of a log or a layer, it reached 20 s.

**Cause.** What a waking replays is bounded in changes, and not in time. A cold cache, little memory or a busy processor makes it longer, and refusing batches then comes too late.

**Still open.** No fix was tried. The bound would have to follow the speed at which the storing node reads and replays, which it does not show while it only stores.

**Test.** `TwinsTest.alsoIfTheTwinsAreSlowToWake` is expected to fail.
