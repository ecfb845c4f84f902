# A tool that kept ending raised no alarm

**Found by** a tester, who suspected that a Kafka source which its supervisor kept restarting would evade `TercetToolDown`.

**Cause.** The rule needed five minutes of failed scrapes, and each short run could answer one.

**Fix.** It also holds while the tool has come or gone five times in 15 minutes.

**Test.** `deploy/prometheus/alerts-test.yml`.
