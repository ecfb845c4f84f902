# What callers see in a rolling restart

[Two trials](../experiments/next-format/README.md#results) had 856 and 2,568 refused attempts, and a T of up to 4.2 s. We had put nearly all of that down to nodes that were starting. The load driver picks a node at random for each attempt and only counts refusals, so it could not say what a user sees.

`experiments/next-format/probe.py` therefore records every outcome for three kinds of caller: the Python client, plain HTTP behind a balancer that checks `/readyz` once a second, and plain HTTP to one node. The plain callers never try again, and name no producer.
