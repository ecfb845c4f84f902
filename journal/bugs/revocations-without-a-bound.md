# Revocations made the cluster's record grow without a bound

Each revocation added to the record that also holds the plan and the retired sites, even if its name was listed already. A record that the registry cannot hold can no longer be changed, so not even a site could have been retired.

**Found by** a code review. It took the registry's limit for 1 MB. The limit is 16 MB, so this needed some hundred thousand revocations, as a script might make. It was not run that far.

**Cause.** The list of revocations had no limit, and kept entries that a later one covered.

**Fix.** Each name or id is listed once, with its latest moment. Beyond 12,000 of them, a new one is refused, and the refusal names the remedy, which is to replace the token key.

**Test.** `RevocationTest`.

**Cost.** A cluster whose list is full can end further tokens only all at once, or by their expiry. [That empties the list](revocations-stayed-full.md), and so does a restore from a backup.
