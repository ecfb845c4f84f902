# A question, a list or an erasure missed a number that was saved in another spelling

A file with Mexico's old `5215526189501` was ingested, and the manual's own Python example then gave that number 0 triangles. Over HTTP its erasure got a 200, and the person kept every contact. The watch-list and cases took the old digits too, and `tercet list watch 91234567 --region NO` ignored its option. `count` made two vertices of `+5215512345601` and `5215512345601`.

**Found by** three testers, on real processes.

**Cause.** Five pieces of code each spelt numbers, and only two clients looked for another spelling before an erasure succeeded.

**Fix.** The module `reading` has the one spelling, and the node's `OtherSpellings` checks every request that names a number. [The design page](../one-spelling.md) has the options.

**Tests.** `OtherSpellingsTest`, `EraseSpellingTest`, and the table `spellings.tsv`, which the file reader, the API and Python must all agree with.

**Cost.** A request with such digits takes up to two more look-ups. A lone id that is no telephone number, but happens to have another spelling, can be listed before its first call only together with that spelling, and its erasure reports a conflict if it had no contacts.
