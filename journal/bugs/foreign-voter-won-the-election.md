# One wrong data folder destroyed the registry

**Found by** starting ten stopped nodes, one of them on another cluster's folder. Its voter had the higher epoch, won the election and
overwrote the others. Eight correct nodes exited, and putting the right folder back did not help.

**Cause.** The folder's identity was checked against the registry, and so only after the voter had voted. The bookie had opened its
files by then too. Ledger numbers begin at 0 in every cluster, so it could serve another cluster's entries with good checksums, and its
garbage collector would delete the rest.

A whole foreign folder agrees with itself, so something outside it must say which cluster this is.

| Option | Verdict |
|---|---|
| A name or id in the configuration file | A staging cluster, or yesterday's, is often made from the same file |
| An id among the secrets | Nodes may run without secrets, and replacing them must not cost the data |
| **A random id in the registry, and a majority of the voters' folders before there is one** | Chosen. Nobody has to configure it |

**Fix.** The voter's and the bookie's folders each have a `Label` with the format, the node and that id. Another node's folder is refused at
once. Voters report their id to each other, and one starts only if a majority holds the state of its own cluster. The bookie opens only
when a quorum has confirmed the id. A node whose label names another cluster then exits, and leaves those folders as they were.

**The price.** A restarted bookie no longer serves reads while its node has no quorum. If a majority of the voters are given the folders of
one other cluster, that is the cluster that starts, and the other nodes exit untouched.

**Kept as** `ColdStartFaultsTest.anotherClustersOrNodesFolderIsRefusedAndLeftAsItWas`, with the same names and ports in both clusters, and
`ColdStartTest`, which tries every mix of intact, empty, damaged and foreign voters.
