# Nine hundred million subscribers

**These runs are prepared, and have not been made.**

## The question

On one machine, [`settled`](settled.md) has 224 million edges, and its files lie in memory. Every page is then read in nearly every epoch, so more records cost few more reads.
At the customer's size each lookup has a page to itself, on a real disk, and a duty has five times the parts, which go in step. One machine can show neither.

**Does a graph of 900 million subscribers and 30 billion edges take 2M records/s with a p99 of 2 s, under retention, and then 6M/s? If not, do the disks, the processors or the waiting between parts stop it?**

## The smallest cluster

The disks decide. Each machine has 32 GiB, system included. One node's preload [showed](layers.md#limits-at-size) that all replicas take 2.0 TiB with their logs and tallies.
That is 25 GiB on each of 80 machines, which leaves too little for the logs of a run, and 20 GiB on each of 100. So each site gets 20 machines of four cores, 20 parts, and one more machine for its driver.

## First, a tenth of it

**With one node's share of the files, the cache and the rate, does its disk or its processors stop it, and at what rate?**
One machine cannot say, since its ten nodes share a disk. Two nodes at each site are the fewest with four replicas, so this takes ten machines of four cores, 90 million subscribers, two parts, and 200,000 to 600,000 records/s.
What the whole size then loses against ten times that rate is the price of having 20 parts.
