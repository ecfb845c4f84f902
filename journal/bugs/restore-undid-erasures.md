# A restore could undo erasures in two ways

**Found by** reading the operator's steps as somebody who had just lost a cluster.

The guide said to apply the exported erasures, and then to send the records since the backup again. Those records name the erased numbers, and get new stamps, so they brought the numbers back. The steps are now in the other order.

The guide also said to export the list regularly, and `tercet erasures --out` wrote over its file. A restored cluster has an empty list, so the next scheduled export would have destroyed the only copy.
An export now only adds to its file, replaces it atomically, and refuses a file with another cluster's salt. `ErasureFileTest` covers it.
