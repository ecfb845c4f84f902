# A damaged gzip file put edges that nobody had sent into the graph

One bit of a gzipped file of 200,000 records was flipped. `tercet ingest` failed at the end of the file, but had by then saved up to 92,257 records that the file never had.

**Found by** a tester, on real processes.

**Cause.** Records were sent as they were decompressed, and gzip's checksum comes after them. Damaged digits mostly decompress to other digits.

**Fix.** Nothing is sent before its checksum has passed. A file is decompressed twice, the first time only to check it. From a pipe, each member waits in a scratch file.

**Test.** `IngestFilesTest.noRecordOfADamagedGzipFileIsSent` and `aPipeGivesOnlyTheGzipMembersWhoseChecksumsHavePassed`.

**Cost.** The first record of a gzipped file is sent only after one pass over it. A gzipped pipe needs scratch space for its largest member, and is sent member by member.
