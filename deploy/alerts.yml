# Example alerts, for a scrape job named handoffdb. docs/monitoring.md explains them.
groups:
  - name: handoffdb
    rules:
      - alert: HandoffDBNodeDown
        expr: up{job="handoffdb"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its partitions have one replica less."
      - alert: HandoffDBNodeNotReady
        expr: handoffdb_ready == 0 unless handoffdb_draining == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz says why."
      - alert: HandoffDBPartitionWithoutLeader
        expr: handoffdb_leaderless_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} know no leader."
      - alert: HandoffDBReducedRedundancy
        expr: sum(handoffdb_partitions_with_learners) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions have a replica that is down or catching up."
      - alert: HandoffDBSlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(handoffdb_commit_duration_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of commits is {{ $value | humanizeDuration }}. `handoffdb diagnose` names the cause."
      - alert: HandoffDBSwitchesTimeOut
        expr: sum(increase(handoffdb_switch_events_total{event="timed_out"}[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: Targets of planned switches fail to take over, which pauses their partitions.
      - alert: HandoffDBFrequentFailovers
        expr: sum(increase(handoffdb_takeovers_total{kind="unplanned"}[5m])) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: Leaders keep changing without a handoff. Look for a stalled disk or an unreliable link.
      - alert: HandoffDBDrainStuck
        expr: handoffdb_leaders > 0 and handoffdb_draining == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is draining, but still leads {{ $value }} partitions."
      - alert: HandoffDBOverloaded
        expr: rate(handoffdb_requests_shed_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses new transactions."
      - alert: HandoffDBDiskFull
        expr: handoffdb_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full. Delete rows or add space."
      - alert: HandoffDBDiskAlmostFull
        expr: handoffdb_disk_free_bytes < 0.15 * handoffdb_disk_size_bytes unless handoffdb_disk_full == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of free disk space. Delete rows or add space."
      - alert: HandoffDBSlowLogWrites
        expr: histogram_quantile(0.99, rate(handoffdb_log_sync_duration_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of log writes on {{ $labels.instance }} is {{ $value | humanizeDuration }}. Look for other programs that use its disk."
      - alert: HandoffDBCompactionsBehind
        expr: handoffdb_level0_sublevels >= 25
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Compactions on {{ $labels.instance }} are behind. Reduce the writes, or add cores or disk bandwidth."
      - alert: HandoffDBFollowersLag
        expr: handoffdb_lagging_followers > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} followers of {{ $labels.instance }} do not keep up. `handoffdb diagnose` names their nodes."
      - alert: HandoffDBTooManyConnections
        expr: handoffdb_connections > 0.8 * handoffdb_max_connections
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} connections. Look for a client that leaks them, or raise the limit of open files."
      - alert: HandoffDBNodeStalled
        expr: handoffdb_stalled == 1 unless handoffdb_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} makes no progress."
      - alert: HandoffDBNodeDegraded
        expr: handoffdb_degraded == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk or network of {{ $labels.instance }} is much slower than those of its peers. `handoffdb node list` says which."
      - alert: HandoffDBClockOffset
        expr: abs(handoffdb_clock_offset_seconds) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the median of the nodes' clocks."
      - alert: HandoffDBFeedLagging
        expr: rate(handoffdb_feed_lag_seconds_total[1m]) / rate(handoffdb_feed_pages_total[1m]) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The feed readers of {{ $labels.instance }} are {{ $value | humanizeDuration }} behind."
      - alert: HandoffDBCertificateExpires
        expr: handoffdb_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: HandoffDBFaultyReplica
        expr: handoffdb_partitions_with_faulty_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has found a differing or damaged replica in {{ $value }} partitions."
      - alert: HandoffDBPolicyViolated
        expr: sum(handoffdb_misplaced_partitions) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions may not survive the loss of a zone or region."
      - alert: HandoffDBLeadersOutsideRegion
        expr: sum(handoffdb_leaders and handoffdb_leader_rank > 0) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} leaders are outside the most preferred region."
      - alert: HandoffDBMixedBuilds
        expr: count(count by (build_version) (handoffdb_node_info)) > 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The nodes run {{ $value }} different builds."
      - alert: HandoffDBArchiveLags
        expr: max(handoffdb_archive_lag_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A disaster would lose the last {{ $value | humanizeDuration }} of commits. `handoffdb backup archive status` names the cause."
      # No surviving disk may know of the archive, but Prometheus does.
      - alert: HandoffDBArchiveIsLost
        expr: max(handoffdb_archive_generation) < max(max_over_time(handoffdb_archive_generation[2d])) unless max(handoffdb_archive_lag_seconds)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The cluster has lost the start of its archive, and archives nothing. Repeat `handoffdb backup archive start` with all its flags."
      - alert: HandoffDBBackupIsOld
        expr: max(handoffdb_backup_age_seconds) > 2 * 86400 or absent(handoffdb_backup_age_seconds)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The cluster has had no full backup or base copy for two days.
      - alert: HandoffDBSnapshotIsOld
        expr: max by (name) (handoffdb_named_snapshot_age_seconds) > 86400
        labels: {severity: warning}
        annotations:
          summary: "The snapshot {{ $labels.name }} has retained overwritten rows for {{ $value | humanizeDuration }}."
