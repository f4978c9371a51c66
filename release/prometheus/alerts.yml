# Example alert rules for Prometheus. They expect the nodes to be scraped under the job "braid".
# Three nodes report the metrics of the cluster and of its groups, hence the max and min.
# When one fires, run "braid doctor": it names the cause and the remedy.
groups:
  - name: braid
    rules:
      # A node that is cut off sees an outage. One that sees a majority proves that there is none.
      - alert: BraidShardWithoutMajority
        expr: min by (job) (braid_cluster_shards_without_leader) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards take no writes, and hold up their streams."

      # It also covers held shards and stuck disks, and the loss of all three nodes that report.
      - alert: BraidUnavailable
        expr: min by (job) (braid_cluster_unavailable) > 0 or absent(braid_cluster_unavailable{job="braid"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some shards take no writes, or no node reports on them."

      - alert: BraidNodeCutOff
        expr: braid_cluster_unavailable > on (job) group_left min by (job) (braid_cluster_unavailable)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not reach shards that another node does."

      - alert: BraidNodeDown
        expr: up{job="braid"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Stop no other node until it is back or replaced."

      - alert: BraidLostChanges
        expr: braid_lost_files > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has files of changes that the cluster has lost. Salvage them, and then delete them."

      - alert: BraidRolledBack
        expr: max by (job) (braid_rolled_back) > 0
        labels: {severity: critical}
        annotations:
          summary: "A reader's cursor shows that the disks have gone back. Announce the restore, or Kafka consumers skip records."

      - alert: BraidShardShortOfACopy
        expr: max by (job) (braid_cluster_shards_short_of_a_copy) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards would stop if one more node did."

      - alert: BraidDiskFull
        expr: braid_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full."

      - alert: BraidDiskFillingUp
        expr: predict_linear(braid_disk_free_bytes[1h], 4 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "At this rate the disk of {{ $labels.instance }} is full within 4 hours."

      - alert: BraidHistoryDamaged
        expr: braid_history_damaged_shards > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has damaged history that it could not repair yet."

      - alert: BraidSlowDeliveries
        expr: histogram_quantile(0.99, sum by (job, le) (rate(braid_wait_seconds_bucket{reading="live"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The slowest 1% of deliveries wait {{ $value | humanizeDuration }}. One slow reader can cause this."

      # A paused source counts too, since its database keeps ever more log.
      - alert: BraidSourceStopped
        expr: max by (job, source) (braid_source_running) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Source {{ $labels.source }} captures nothing. See braid source show."

      - alert: BraidSourceBehind
        expr: min by (job, source) (braid_source_lag_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Source {{ $labels.source }} is {{ $value | humanizeDuration }} behind its database."

      - alert: BraidSourceHoldsWal
        expr: max by (job, source) (braid_source_held_wal_bytes) > 10 * 1024 ^ 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The database of source {{ $labels.source }} keeps {{ $value | humanize1024 }}B of log for it."

      - alert: BraidSourceTableSuspended
        expr: max by (job, source) (braid_source_suspended_tables) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Source {{ $labels.source }} leaves out {{ $value }} tables. See braid source show."

      - alert: BraidGroupBehind
        expr: max by (job, group) (braid_group_lag_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} is {{ $value | humanizeDuration }} behind."

      # It fires in the last quarter of the retention, whatever that is, and after it.
      - alert: BraidGroupNearExpiry
        expr: >
          min by (job, group) (braid_group_expires_in_seconds) < max by (job, group) (braid_group_lag_seconds) / 3
          or min by (job, group) (braid_group_expires_in_seconds) == 0
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} may miss changes in {{ $value | humanizeDuration }}."

      - alert: BraidCertificateExpiring
        expr: (braid_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends in {{ $value | humanizeDuration }}."

      - alert: BraidHandOffHeld
        expr: max by (job, group) (braid_group_held_streams) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} streams of group {{ $labels.group }} wait at a hand-off."

      - alert: BraidGroupLagUnknown
        expr: max by (job, group) (braid_group_lag_known) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The lag of group {{ $labels.group }} cannot be measured."
