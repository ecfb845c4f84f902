# A restart with clocks that were minutes ahead deleted edges

With retention on, T waited at a leap only if a node had seen the time step, or if the gap was over an hour. After a restart of all nodes nobody has seen a step.
`LeapTest` even had the case, under the name of a short stop: it set the clocks 20 minutes ahead instead of letting that time pass, and expected the edges to go.

Now [the machines' monotonic clocks say how long a stop was](../success-that-was-not.md#a-leap-of-the-time), and the test tells the two apart.
