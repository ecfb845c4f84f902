# Under TLS, a voter with a new IP address stayed outside the quorum

A voter restarted with the same host name and a new IP address. It did not vote until the next election, so redundancy did not become whole.

**Found by** a tester, on real processes, who attacked the fix in [plain-bytes-under-tls.md](plain-bytes-under-tls.md).

**Cause.** A voter that dials says whom it wants, and `PeerGate` looked that up by the socket's IP address. ZooKeeper calls a voter back at a freshly resolved address, while its view keeps the old one. Nothing matched, so no id was sent, and the other voter hung up.

**Fix.** The voter is looked up by the host name that ZooKeeper dialled, and by the port. Any other voter still hangs up.

**Test.** `RelayTest.aVoterAtANewAddressIsStillAskedForByItsId`.
