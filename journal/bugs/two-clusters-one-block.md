# Local clusters that started together could choose the same ports

**Found by** reading, in a search for what could fail a test. It was not seen to happen.

**Cause.** `cluster up` looks for a free block of ports, but the block is held only once the link emulator's JVM has started. Of two
clusters that chose the same one meanwhile, the second failed with "links is not running". The end-to-end tests start three at once.
The chance is 1 in 250 for a pair with Linux's usual ephemeral range. With [16384 to 32767](port-taken-while-down.md) it is
about a half, because every search that began among the shunned blocks, two in three, ended at block 1.

**Fix.** Blocks are tried in a random order, and a cluster whose emulator could not start moves to another, up to three times.

**Kept as** `LauncherTest` and `BlockTest.noBlockIsEverybodysFirstChoice`.
