# Nine hundred million subscribers

**This run is prepared, and has not been made.** It waits until one machine takes 2.5 times the baseline's rate on `settled`. [At `5d066eac`](../docs/performance.md#on-one-machine) that was 1.25 times.

**This has not been run,** because [one machine](layers.md#why-it-is-no-faster) still shows what to mend first.

## The question

On one machine, [`settled`](settled.md) has 224 million edges, and its files lie in memory. Every page is then read in nearly every epoch, so more records cost few more reads.
At the customer's size each lookup has a page to itself, on a real disk, and a duty has five times the parts, which go in step. One machine can show neither.

**Does a graph of 900 million subscribers and 30 billion edges take 2M records/s with a p99 of 2 s, under retention, and then 6M/s? If not, do the disks, the processors or the waiting between parts stop it?**

## The smallest cluster

The disks decide. Each machine has 32 GiB, system included. One node's preload [showed](layers.md#limits-at-size) that all replicas take 2.0 TiB with their logs and tallies.
That is 25 GiB on each of 80 machines, which leaves too little for the logs of a run, and 20 GiB on each of 100. So each site gets 20 machines of four cores, 20 parts, and one more machine for its driver.
