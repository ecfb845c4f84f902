# A site that holds no edges never caught up

*This bug was in the earlier storage, which has been removed.*

**Found by** the simulation: 4 of its first 400 seeds, all with a replan under `central` routing. `catches up` failed with
T fresh, nothing to repair, and the new generation still pending after 120 s.

**Cause.** A new slice gets the epochs that the lanes have dropped from other first-seen logs. `Archives.after` returns
the logs to read, and returned none for "some class is not to be had". A plan may give a site no classes at all, and
then there are no logs to read either. The deduplicator took that for the first case and waited for ever at epoch 0, and with it
every tally of the generation, since each waits for every slice's credits.

**Wrong guess.** That the new generation was always a few milliseconds behind T and so never "reached" it. A change to
the publisher made no difference to the seed; printing the reports showed one site's slices at `sifted=0`.

**Fix.** A deduplicator that holds nothing steps straight to `Progress.archived`.
