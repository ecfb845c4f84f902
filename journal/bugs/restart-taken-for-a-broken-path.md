# A node's restart made a healthy node at another site give up its lane

**Found by** `LongCopyTest`, in which a batch ended in doubt although nothing had happened to its lane's leader. No edge was lost.

**Cause.** A path counts as broken when a ping through a relay is answered while direct pings are not. When a dead node returned, a relayed ping could get through
before the direct one, sent while it was still down, had timed out. In a cluster of two sites one broken path makes a node count as stranded, and its lanes are taken over.

**Fix.** A path to a node that has just returned may use a relay, but does not count against the node that uses it until a direct ping has had time to be answered.
