# Fifty look-ups of the past froze T

**Found by** a review, on real nodes. Look-ups of many busy numbers at a past stamp took every core of the nodes that held their tallies. T stood still for 40 s, and ingest was refused.

**Fix.** All reads share [a budget](../read-budget.md), end at their callers' deadlines, and take turns at the door by token.

**Held by** `ReadBudgetTest`, `LookupTest` and `AnswersTest`.
