# For `tercet kafka`, `tercet changes` and `tercet backup --every`, when they are given --metrics.
groups:
  - name: tercet-tools
    rules:
      # One that keeps being restarted answers a scrape now and then.
      - alert: TercetToolDown
        expr: up{job="tercet-tools"} == 0 or changes(up{job="tercet-tools"}[15m]) > 4
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The Kafka source, feed of changes or scheduled backup at {{ $labels.instance }} is not running."

      - alert: TercetKafkaSourcePaused
        expr: tercet_kafka_paused == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The cluster takes no batch from the Kafka source at {{ $labels.instance }}; the source's log says why."

      # It goes by site, since a source that has been given no partition is idle with good reason.
      - alert: TercetKafkaSourceStalled
        expr: sum by (site) (increase(tercet_kafka_records_total[5m])) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The Kafka sources of {{ $labels.site }} have delivered no record for 10 minutes."

      - alert: TercetKafkaDeadLetters
        expr: increase(tercet_kafka_dead_letters_total[15m]) > 100 + 0.05 * increase(tercet_kafka_records_total[15m])
        labels: {severity: ticket}
        annotations:
          summary: "Over 5% of the messages at {{ $labels.instance }} are dead letters; the source's output gives the reasons."

      - alert: TercetChangesBehind
        expr: time() - (tercet_changes_watermark_timestamp_seconds > 0) > 600
        labels: {severity: ticket}
        annotations:
          summary: "The feed of changes at {{ $labels.instance }} is {{ $value | humanizeDuration }} behind. Beyond history_s it needs a new snapshot."

      # A tool that keeps ending and being restarted leaves gaps in its series, which the range bridges.
      - alert: TercetChangesMissing
        expr: last_over_time(tercet_changes_watermark_timestamp_seconds[5m]) == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The feed of changes at {{ $labels.instance }} has ended no round for 10 minutes; its output says why."

      - alert: TercetBackupOld
        expr: time() - (tercet_backup_watermark_timestamp_seconds > 0) > 2 * tercet_backup_period_seconds
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The newest backup that {{ $labels.instance }} knows is {{ $value | humanizeDuration }} old; its output says why."

      - alert: TercetBackupMissing
        expr: last_over_time(tercet_backup_watermark_timestamp_seconds[5m]) == 0
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found no backup of its cluster for six hours; its output says why."
