# An analyst could erase the audit log in seconds

**Found by** asking 36,000 times for 1,000 subscribers at a stamp long gone. Each was refused with 410, but each wrote 16 kB. All eight files of 64 MB rolled over,
and an earlier look-up was gone. Batches, 401s and 403s left no line at all.

**Cause.** The log was bounded by size, so whoever could write to it could also delete from it.

**Options.** Not logging refused questions leaves the same attack with accepted ones. A rolling log for each person still lets them erase their own lines.
An unbounded log lets them fill the disk, which stops ingest at every site.

**Fix.** Only age removes lines. Each name has one file a day, and the file's size is its quota, which therefore survives restarts and new tokens. Repeats within ten minutes are
left out, or an open console would use the quota by polling. Batches and denials are counted, and written once a minute. The same attack now gets 4,159 requests logged and
31,841 refused with 429. The earlier look-up is still there, and other analysts are answered. `AuditTest` holds it.
