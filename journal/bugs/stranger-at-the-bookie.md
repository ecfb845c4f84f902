# A stranger used up a bookie's memory, and T froze

A caller without a certificate sent 1 GB of add requests in BookKeeper's old protocol. All were refused, but they took all of the node's direct memory for good. Its lane sealed nothing more, and it did not exit.

**Found by** a security review, on real processes.

**Cause.** BookKeeper never frees such a request when it refuses it. Our check of credentials came only after its decoder, which takes 5 MB from anybody.

**Fix.** Until a caller has shown its credentials, `Greeting` takes one message of at most 256 bytes from it, on the heap, and hangs up on anything else.
`DirectMemoryWatch` also halts a node that has been unable to get a buffer for 15 s, whatever took the memory.

**Test.** `RelayTest.aBookieHangsUpOnAStrangersAddRequest` and `DirectMemoryWatchTest`.
