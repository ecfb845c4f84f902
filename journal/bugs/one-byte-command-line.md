# `cluster up` sometimes took its own new process for a stranger

**Found by** the end-to-end tests, about once in twenty starts on a busy machine: "links is not running", with an empty log.

**Cause.** A process is recognised by its command line in `/proc`. Java reads such a file in two steps, one byte and then
the rest, and an `exec` between them leaves just that byte. Reading 1,316 starting processes in a tight loop gave 648 such
one-letter command lines. Our first fix, made from reading the code, assumed that a reading is either empty or whole, and
the failure came back.

**Fix.** Only a whole command line, read twice, shows a stranger. `DaemonTest` replays such readings.
