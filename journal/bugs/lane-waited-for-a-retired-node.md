# A lane waited for ever for a node of a retired site

**Found by** a simulated loss of a site, together with one emptied disk at a site whose partner it was. It is now `LostReceiptsTest`.

**Cause.** Receipts counted as lost only once both of their bookies had said so, and a retired one never does. So the lane refused every batch with a producer, and status did not name the node, because its site was retired.

**Fix.** A reader counts a retired or removed node that gives it nothing as one that lacks the entry, as a takeover already did. It asks the registry first, since gossip may be old.
Receipts that are beyond repair no longer keep their lane from being called redundant.
