# A damaged gzip file was read in part, and the command succeeded

A file of ten gzip members, as `gzip >>` and log shippers write them, had one flipped bit in its second header. `tercet ingest` sent the first member's records and exited with 0.
`count`, `verify` and `erase --file` share the reader.

**Found by** a tester, on real processes.

**Cause.** The JDK's `GZIPInputStream` takes whatever follows a member for the end of the file, unless it is a whole header.

**Fix.** The reader of commons-compress, which fails on it.

**Test.** `RecordFileTest.aGzipFileOfSeveralMembersIsReadWholeOrRefused`.

**Cost.** A file that is padded with zeros after its last member is refused, although `gzip` only warns of it or ignores it.
