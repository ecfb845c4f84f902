# A change of plan never got to its next stage

**Found by** simulation seed 4000123, which has five duties, tiny buffers and 6 s of history. T stayed fresh and every answer was exact.

**Cause.** Before each copy, the duties are sampled one after another, to see whether the disks have room. All were asked about the T
at which the sampling began. The scans took so long that the last duties no longer kept that epoch, and each attempt began again with the first.

**Fix.** When the epoch is gone, the sampling goes on at the present T. It is only an estimate of sizes, so it may mix epochs. No test but that seed checks this.
