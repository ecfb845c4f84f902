# A change of `history_s` made subscribers read as zero

**Found by** a review of the storage. After an erasure, a change from 20 to 60 and a restart, 81 of 200 subscribers were answered with no contacts while status said fresh.

**Cause.** A subscriber at zero leaves a tally after three times `history_s`, and ids are handed out accordingly. `replan --config` refused only the four settings that somebody had
thought of, so a replay could follow another rule than the log that it replayed. It also said "Adopted" of `retention_s`, and ignored it.

**Fix.** `Mutability` puts every field of the configuration in one of three classes, and `TopologyChange` goes by that table. A setting that is in no class fails the tests.
`history_s` is fixed, and so is `routing`, which running leaders did not take up. We could have fixed only the time at zero and let the history vary below it.
But listings, trimming, the stages of a plan and the bound on erasures all read the same value, and each would have needed an argument of its own.

**Held by** `MutabilityTest`, and by `SettingsReferenceTest` for the table in the documents.
