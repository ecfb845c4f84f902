# Run with: promtool test rules alerts-test.yml
rule_files: [alerts.yml, tool-alerts.yml]
tests:
  - name: only a site that was fed, and is no longer fed through any node, is silent
    interval: 1m
    input_series:
      - {series: 'tercet_records_total{instance="oslo-1"}', values: 0+100x10 1000x30}
      - {series: 'tercet_records_total{instance="madrid-1"}', values: 0+100x10 1000x30}
      - {series: 'tercet_records_total{instance="madrid-2"}', values: 0x10 0+100x30}
      - {series: 'tercet_records_total{instance="lagos-1"}', values: 0x40}
      - {series: 'tercet_member{instance="oslo-1", site="oslo"}', values: 1x40}
      - {series: 'tercet_member{instance="madrid-1", site="madrid"}', values: 1x40}
      - {series: 'tercet_member{instance="madrid-2", site="madrid"}', values: 1x40}
      - {series: 'tercet_member{instance="lagos-1", site="lagos"}', values: 1x40}
    alert_rule_test:
      - {eval_time: 15m, alertname: TercetFeedSilent}
      - eval_time: 22m
        alertname: TercetFeedSilent
        exp_alerts:
          - exp_labels: {severity: page, site: oslo}
            exp_annotations:
              summary: "oslo has acknowledged no record for 10 minutes. Its calls are not being counted; look at its producers."

  - name: a certificate with 10 days left is a ticket, and not yet a page
    input_series:
      - {series: 'tercet_certificate_expiry_timestamp_seconds{instance="oslo-1", name="node"}', values: "864000"}
      - {series: 'tercet_certificate_expiry_timestamp_seconds{instance="oslo-1", name="ca"}', values: "86400000"}
    alert_rule_test:
      - {eval_time: 0m, alertname: TercetCertificateAboutToExpire}
      - eval_time: 0m
        alertname: TercetCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, instance: oslo-1, name: node}
            exp_annotations:
              summary: "The node certificate of oslo-1 expires in 10d 0h 0m 0s. Replace it, and restart the node."

  - name: a backup is old after two periods, and a place without any after six hours
    interval: 1m
    input_series:
      - {series: 'tercet_backup_watermark_timestamp_seconds{instance="oslo-1"}', values: 60x400}
      - {series: 'tercet_backup_period_seconds{instance="oslo-1"}', values: 3600x400}
      - {series: 'tercet_backup_watermark_timestamp_seconds{instance="drill-1"}', values: 0x400}
      - {series: 'tercet_backup_period_seconds{instance="drill-1"}', values: 3600x400}
    alert_rule_test:
      - {eval_time: 120m, alertname: TercetBackupOld}
      - {eval_time: 350m, alertname: TercetBackupMissing}
      - eval_time: 131m
        alertname: TercetBackupOld
        exp_alerts:
          - exp_labels: {severity: ticket, instance: oslo-1}
            exp_annotations:
              summary: "The newest backup that oslo-1 knows is 2h 10m 0s old; its output says why."
      - eval_time: 370m
        alertname: TercetBackupMissing
        exp_alerts:
          - exp_labels: {severity: ticket, instance: drill-1}
            exp_annotations:
              summary: "drill-1 has found no backup of its cluster for six hours; its output says why."

  - name: a feed that is restarted again and again, and never ends a round, is noticed
    interval: 1m
    input_series:
      - {series: 'tercet_changes_watermark_timestamp_seconds{instance="feed"}', values: 0 0 stale 0 0 stale 0 0 stale 0 0 stale 0 780}
    alert_rule_test:
      - {eval_time: 9m, alertname: TercetChangesMissing}
      - eval_time: 11m
        alertname: TercetChangesMissing
        exp_alerts:
          - exp_labels: {severity: ticket, instance: feed}
            exp_annotations:
              summary: "The feed of changes at feed has ended no round for 10 minutes; its output says why."
      - {eval_time: 13m, alertname: TercetChangesMissing}

  - name: the token of a source with call times is about to expire
    input_series:
      - {series: 'tercet_token_expiry_timestamp_seconds{instance="oslo-1", role="backfill"}', values: "864000"}
    alert_rule_test:
      - eval_time: 0m
        alertname: TercetTokenExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, role: backfill}
            exp_annotations:
              summary: "A token in use with the role backfill expires in 10d 0h 0m 0s; `tercet token list` says whose."

  - name: a node's very first internal error is noticed
    interval: 1m
    input_series:
      - {series: 'tercet_http_internal_errors_total{instance="oslo-1"}', values: 0x5 1x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: TercetInternalErrors}
      - eval_time: 7m
        alertname: TercetInternalErrors
        exp_alerts:
          - exp_labels: {severity: ticket, instance: oslo-1}
            exp_annotations:
              summary: "oslo-1 fails requests unexpectedly; its log says why."

  - name: a tool that keeps ending is down, and one that is restarted once is not
    interval: 1m
    input_series:
      - {series: 'up{job="tercet-tools", instance="ending"}', values: 0x2 1 0x2 1 0x2 1 0x2 1 0x2 1 0x2 1}
      - {series: 'up{job="tercet-tools", instance="restarted"}', values: 1x12 0 1x12}
    alert_rule_test:
      - eval_time: 20m
        alertname: TercetToolDown
        exp_alerts:
          - exp_labels: {severity: page, job: tercet-tools, instance: ending}
            exp_annotations:
              summary: "The Kafka source, feed of changes or scheduled backup at ending is not running."
