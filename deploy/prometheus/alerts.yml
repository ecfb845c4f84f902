# "page" means that a promise is broken or about to be; "ticket", that the next fault would break one.
groups:
  - name: tercet
    rules:
      - alert: TercetWatermarkStale
        expr: min(tercet_watermark_age_seconds) > 15
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "T is {{ $value | humanizeDuration }} old at every node. `tercet status` names what holds it back."

      - alert: TercetNoNodeJoined
        expr: absent(tercet_watermark_age_seconds)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node reports a watermark. A majority of the sites must be up and in touch."

      - alert: TercetSiteUnreachable
        expr: avg by (name) (tercet_site_reachable) < 0.5
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Most nodes cannot reach {{ $labels.name }}. T stays frozen until it is back or retired."

      - alert: TercetIngestRefused
        expr: sum by (code) (rate(tercet_ingest_failures_total{code=~"buffers_full|falling_behind|disk_full|no_second_site|no_quorum"}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Good batches are being refused with {{ $labels.code }}."

      - alert: TercetBufferFilling
        expr: tercet_buffer_bytes / tercet_buffer_limit_bytes > 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Lane {{ $labels.lane }} has used {{ $value | humanizePercentage }} of its backlog, and will refuse when it is full."

      - alert: TercetAlarm
        expr: max by (name) (tercet_held_back{kind="alarm"}) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.name }} has raised an alarm; see `tercet status`."

      - alert: TercetIngestInDoubt
        expr: sum(rate(tercet_ingest_failures_total{outcome="unknown"}[1m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Batches keep ending in doubt, so producers are sending them again."

      - alert: TercetNodeDown
        expr: up{job="tercet"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down. Until it is back, its replicas have no standby."

      - alert: TercetNodeNotReady
        expr: tercet_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not caught up."

      - alert: TercetRedundancyLost
        expr: min(tercet_redundant) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Something has had too few copies for 15 minutes; `tercet status` lists it."

      - alert: TercetDataUnverified
        expr: tercet_scrub_verified == 0
        for: 1h
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.name }} on {{ $labels.instance }} has been damaged or unchecked for an hour; `tercet status` says which."

      - alert: TercetDamageFound
        expr: increase(tercet_scrub_times_damaged[1d]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Damage was found in {{ $labels.name }} on {{ $labels.instance }}. It is repaired from other copies, but the disk may be failing."

      - alert: TercetLinkDown
        expr: max by (from, to) (tercet_link_up) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The link from {{ $labels.from }} to {{ $labels.to }} is down."

      - alert: TercetMovesStandStill
        expr: max(min_over_time(tercet_moves[1d])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Replicas have been moving for a day; `tercet status` shows what they wait for."

      - alert: TercetLittleReserve
        expr: avg_over_time(max(tercet_capacity_used_ratio)[10m:]) > 0.5
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the capacity is in use, so catching up after a fault would be slow. `tercet status` says what limits it."

      - alert: TercetRunningOut
        expr: min by (name) (tercet_disk_lasts_seconds) < 14 * 86400 or min by (name) (tercet_memory_lasts_seconds) < 14 * 86400
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: "At its recent pace, {{ $labels.name }} runs out of disk or memory in {{ $value | humanizeDuration }}. Add machines, or shorten the retention."

      - alert: TercetDiskNearlyFull
        expr: tercet_disk_free_bytes < 20e9 or predict_linear(tercet_disk_free_bytes[6h], 2 * 86400) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has under 20 GB of disk, or will run out within two days."

      - alert: TercetClockWrong
        expr: abs(tercet_clock_skew_seconds) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}."

      - alert: TercetInternalErrors
        expr: increase(tercet_http_internal_errors_total[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} fails requests unexpectedly; its log says why."

      - alert: TercetCertificateExpiring
        expr: tercet_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.name }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. Replace it, and restart the node."

      - alert: TercetCertificateAboutToExpire
        expr: tercet_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        labels: {severity: page}
        annotations:
          summary: "The {{ $labels.name }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}. Other nodes will then refuse it."

      - alert: TercetTokenExpiring
        expr: min by (role) (tercet_token_expiry_timestamp_seconds{role=~"ingest|backfill|service|operator"}) - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A token in use with the role {{ $labels.role }} expires in {{ $value | humanizeDuration }}; `tercet token list` says whose."

      # T advances without records, so nothing else shows that a producer has stopped. A site that is never fed raises nothing.
      - alert: TercetFeedSilent
        expr: |
          sum by (site) (increase(tercet_records_total[5m]) * on (instance) group_left (site) tercet_member) == 0
          and
          sum by (site) (increase(tercet_records_total[7d]) * on (instance) group_left (site) tercet_member) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.site }} has acknowledged no record for 10 minutes. Its calls are not being counted; look at its producers."

      # The check runs 24 times in erasure_s, which is every hour by default.
      - alert: TercetErasureOverdue
        expr: sum(increase(tercet_overdue_erasure_checks_total[2h])) > 0
        labels: {severity: page}
        annotations:
          summary: "An erased number is not known to have left the disks in time; `tercet erasures` names the nodes."

      - alert: TercetWebhookStuck
        expr: sum(increase(tercet_webhook_retries_total[5m])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Alerts are not reaching the webhook; `tercet webhook` says how many are waiting."

      - alert: TercetScansLate
        expr: sum(increase(tercet_late_alert_scan_checks_total[2m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The scans for rings are minutes behind T, so alerts come late."

      # It counts as a node starts, so there may be no earlier sample to increase from.
      - alert: TercetLaneEndInDoubt
        expr: tercet_doubtful_lane_ends_total > 0 unless tercet_doubtful_lane_ends_total == tercet_doubtful_lane_ends_total offset 1h
        labels: {severity: ticket}
        annotations:
          summary: "A lane went on from restarted disks beside a spoilt one; the log of {{ $labels.instance }} says which batches to send again."

      - alert: TercetScansSkipped
        expr: sum(increase(tercet_alert_scan_gaps_total[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A stretch of time was not scanned for rings; the scanning node's log says which."

      - alert: TercetVersionsDiffer
        expr: count(count by (version) (tercet_build_info)) > 1
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "An upgrade was left unfinished a day ago; `tercet status --all` gives each node's version."
