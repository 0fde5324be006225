# Prometheus alert rules. List this file under rule_files.
groups:
  - name: rangeview
    rules:
      - alert: RangeviewRequestsRefused
        expr: sum by (job, cause) (rate(rangeview_refused_requests_total[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Clients get {{ $labels.cause }} errors. See docs/overload.md."
      - alert: RangeviewViewNearStalenessLimit
        expr: rangeview_view_lag_bound_seconds > rangeview_view_max_staleness_seconds / 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.view }} on {{ $labels.instance }} will soon refuse reads. See docs/operations.md."
      - alert: RangeviewRangeWithoutLeader
        expr: rangeview_base_replicas_without_leader > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have no leader. See docs/operations.md."
      - alert: RangeviewNodeUnreachable
        expr: max by (job) (rangeview_cluster_nodes - rangeview_cluster_reachable_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are unreachable from another. See docs/operations.md."
      - alert: RangeviewDataDrifted
        expr: increase(rangeview_drifted_base_replicas_total[1h]) + increase(rangeview_drifted_segments_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found drift in its data. See docs/operations.md."
      - alert: RangeviewRepairOverdue
        expr: time() - max by (job) (rangeview_last_repair_end_timestamp_seconds) > 2 * 86400
        labels: {severity: warning}
        annotations:
          summary: "No full repair has completed for two days, or ever. See docs/operations.md."
      - alert: RangeviewBackupFailed
        expr: max by (job) (rangeview_failed_backups) > 0
        labels: {severity: critical}
        annotations:
          summary: "The last backup failed. Its cause is in 'rangeview status'. See docs/backup.md."
      - alert: RangeviewArchiveLagging
        expr: max by (job) (rangeview_archive_lag_seconds) > 60
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The continuous backup is {{ $value | humanizeDuration }} behind. See docs/backup.md."
      - alert: RangeviewStandbyLagging
        expr: max by (job) (rangeview_standby_lag_seconds) > 60
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The standby is {{ $value | humanizeDuration }} behind its primary. See docs/standby.md."
      - alert: RangeviewArchiveGap
        expr: time() - max by (job) (rangeview_archive_last_gap_timestamp_seconds) < 3600
        labels: {severity: warning}
        annotations:
          summary: "The continuous backup cannot restore a recent interval. See docs/backup.md."
      - alert: RangeviewChangesEvicted
        expr: increase(rangeview_change_stream_evicted_bytes_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} deletes changes before their retention time. See docs/changes.md."
      - alert: RangeviewCertificateExpiring
        expr: rangeview_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 14 days. See docs/security.md."
      - alert: RangeviewDiskNearlyFull
        expr: rangeview_disk_used_ratio >= 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is {{ $value | humanizePercentage }} full. See docs/operations.md."
      - alert: RangeviewDiskFillingUp
        expr: predict_linear(rangeview_disk_free_bytes[6h], 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} fills within a day. See docs/operations.md."
      - alert: RangeviewLongGcPauses
        expr: rate(rangeview_gc_pause_seconds_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is paused for {{ $value | humanizePercentage }} of the time. See docs/configuration.md."
