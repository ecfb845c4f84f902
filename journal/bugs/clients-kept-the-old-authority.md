# A running client never learned of a new authority

The authority was replaced as the manual says, while `tercet changes` ran. Its `ca.pem` had both authorities, but once the nodes had their new certificates it gave no more rounds, and did not end.

**Found by** a tester, on real processes.

**Cause.** The clients read that file once.

**Fix.** Java, and so every command, and Python read it again whenever its time or length has changed.

**Test.** `TransportTest`.

**Cost.** Each request looks at the file's time and length.

**Still open.** A tester, on real processes, made the new file readable only after a Python client had tried it. It was never read again, since both libraries note its time and length even if reading fails. Noting them only after a success has not been tried. `TransportTest.alsoIfTheFileCouldNotBeReadAtFirst` is marked `@KnownBug`.
