# A node with a full disk told analysts that they were asking too much

**Found by** filling one machine's data disk for 40 s under 40 analysts. The history checker flagged 48 questions that got
`429 disk_full`, where the API says that a node that cannot answer says 503.

**Cause.** A look-up that cannot be written to the audit log is refused, and the refusal borrowed the code of ingest. But
429 tells a client, or a load balancer, to slow down, and here any other node would have answered at once.

**Fix.** It is `503 not_ready`, with the same explanation. `AccessTest` had pinned the wrong status, and now pins this one.
