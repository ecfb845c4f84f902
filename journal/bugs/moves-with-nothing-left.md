# After a retirement under load, moves showed nothing left and did not end

**Found by** a run on twenty machines at 2M records/s. Eight moves showed `0 B` for 105 s, and status gave no reason. `SlowMoveTest` has the same symptom in the simulation; the run itself was not repeated.

**Cause**, in the simulation. The bytes left counted only shard files, and a young graph is all in its change logs. Those grew about as fast as the throttle let a move copy them, so the first replicas kept their turns.
The new site never had all parts, and so could not compute the epochs from the lanes instead.

**Fix.** A turn ends when the copy is verified, and a copy that restores redundancy does not slow down for a late T. The bytes left include the logs, and status says what each move waits for.
