# A running client never learned of a new authority

The authority was replaced as the manual says, while `tercet changes` ran. Its `ca.pem` had both authorities, but once the nodes had their new certificates it gave no more rounds, and did not end.

**Found by** a tester, on real processes.

**Cause.** The clients read that file once.

**Fix.** Java, and so every command, and Python read it again whenever its time or length has changed.

At first they noted the time and the length even if reading failed. A tester, on real processes, made the new file readable only after a Python client had tried it, and it was never read again. They are now noted only after a success.

**Tests.** `TransportTest` and `test_a_new_authority_is_trusted_even_if_its_file_could_not_be_read_at_first`.

**Cost.** Each request looks at the file's time and length, and tries a file that could not be read.
