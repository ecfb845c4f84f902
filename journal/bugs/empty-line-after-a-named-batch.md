# An empty line after a named batch got it refused

A producer sent one named batch, then a bare CRLF, and waited. It got a 400 that blamed another request on the connection. HTTP forbids clients to send that line, but asks servers to ignore it.

**Found by** a tester, on real processes. With TLS it happened every time.

**Cause.** [An earlier fix](pipelined-batch-saved-after-its-denial.md) saves a named batch only if the node has read the connection empty and found it open. It took any unread byte for another request.

**Fix.** The node reads past up to 16 bytes of line ends. It must still find the connection empty and open behind them, so they cannot hide a producer that has left.

**Test.** `IngestTest.anEmptyLineAfterANamedBatchIsIgnored` and `emptyLinesHideNeitherTheEndOfAConnectionNorARequest`.

**Cost.** Such a connection is closed after the reply, since the line ends may have been part of the next request.
