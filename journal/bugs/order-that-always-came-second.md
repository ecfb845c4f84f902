# An order for other triples always came second

Seed 4,000,123 ordered a second change of plan during the first, and got no reply for a minute. The order is a compare-and-set on the cluster's record, and each attempt first sampled the graph to see whether the disks had room.
With cramped sizes that took 2 to 23 s, and the first change rewrote the record every few seconds. So every attempt lost, and sampled again.

Now the sample is taken once, before the first attempt.
