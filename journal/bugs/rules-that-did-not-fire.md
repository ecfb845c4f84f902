# Three of the Prometheus rules did not fire

**Found by** a tester, from reading.

| What went unnoticed | Cause | Fix |
|---|---|---|
| The coming expiry of a `backfill` token, which a Kafka source with call times has | The rule listed the other roles only. | It lists that one too. |
| A feed of changes that never ends a round, as while Kafka is down | The rule ignored the watermark 0, which each new process has. The feed was restarted every minute, so it was never down for long either. | `TercetChangesMissing` fires after ten minutes at 0, across restarts. `TercetBackupMissing` had the same gaps, and now bridges them too. |
| The first internal error of each route | Its series first appeared at 1, in which Prometheus sees no increase. | `tercet_http_internal_errors_total` exists from a node's start. |

**Tests.** The last three in `deploy/prometheus/alerts-test.yml`, which `promtool` runs, and `IngestTest.theFirstInternalErrorRaisesASeriesThatAlreadyExists`.

**Cost.** A first snapshot that takes over ten minutes raises a ticket.
