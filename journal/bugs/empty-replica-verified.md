# An empty replica passed for a verified copy

**Symptom.** A test of a slow copy found the new replica reported as verified while it had no file at all.

**Cause.** An empty disk is a true replica of the graph at the cluster's first epoch, and the scrubber read all of it without finding damage. It learned only afterwards that it was too far behind to catch up from a log.

**Fix.** A scrub succeeds only if the log reaches what the lanes have dropped, and a replica that turns to copying files is unverified at once. `CopyTest` holds it.
