# A format that an operator finalizes

## The problem

Formats 5, 7, 8 and 9 each stopped all five sites. A trial as a buyer also lost every node in such a stop, because the new release needed a larger heap than the old one, and nothing had said so beforehand.

## What was chosen

One number used to mean three things. `Build` now has the newest format that a build knows, the oldest that it can still write, and the protocol under which nodes talk at all. The record's `format` is the cluster's own, and only `tercet upgrade finalize` raises it. [The rules for a new format](../docs/dev/formats.md) follow from that.

| Question | Chosen | Rejected, by reasoning alone |
|---|---|---|
| Who raises the format? | An operator | The last upgraded node. The way back would end just when the new release first carries the whole load. |
| Who must agree? | Every node that is not retired | A majority. A node that was away would come back with a release that cannot run, and would be missed only then. |
| What shuts an old release out of a folder? | The label of the one file `identity`, raised before the record | A new label on every file, as before. The first file that a new release wrote would end the way back. |
| When do compared bytes switch? | At the first epoch of rules that carry the format | When each node hears of the record. Replicas would differ for some epochs, and a dispute stops all answers. |
| What of an old build that joins on an empty folder between the question and the write? | It halts when it reads or hears the raised record | Asking all nodes again afterwards. That would tell the operator, but would not stop the node from rewriting the record without its new fields. |

`tercet upgrade check` runs in the new release, since only that knows what heap it needs. The nodes report only facts. Format 8 has no such call, so there the check reads the heaps from `/metrics`.

[experiments/next-format](../experiments/next-format/README.md) has the proof, with a format 10 that exists only for it.
