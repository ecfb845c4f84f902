# A killed node could not start again: its port was taken

**Found by** killing both nodes of a local cluster's site for two minutes under an outside client, and starting them again.
`cluster start` failed for one: `cannot serve clients at 127.0.0.1:25450: Address already in use`. Sixteen seconds later
the same command worked.

**Cause.** Local clusters drew their HTTP ports from 10,080 to 30,079, taking that to lie below the kernel's ephemeral
range, as it does with Linux's default of 32768 to 60999. This machine's range was 16384 to 32767. While a node is down,
any outgoing connection may be given its port, and the audit dials dead nodes many times a second. Which socket held it
was not seen.

**Fix.** `Block` reads `ip_local_port_range`, and prefers ports outside it. In production the operator chooses the ports,
and the same holds for them.

**Kept as** `BlockTest`.
