# Added seeds hid that salvages had become rare

**Found by** a reviewer, from reading. The simulation demands a salvage in 20 seeds. When only 16 reached one, the seeds of upkeep were raised from 40 to 64, and then to 88, and the fall was never traced.

**Cause.** The fault damaged the first page of a shard's oldest file, and the last page of all others. Since storing replicas take their files from hot ones, the oldest file usually had an equal copy. The two mended each other, and nothing had to be salvaged.

**Fix.** The copies of the oldest file lose the same page as it does. All 88 seeds then reached a salvage, and all passed.

**Test.** `SimulationTest` also demands a salvage in as many seeds as half of the family, which is the share that it had demanded at first.

**Cost.** None to the product.
