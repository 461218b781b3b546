# Unit tests for "promtool test rules". e2e/named_snapshot_test.go shows that real nodes export such series.
rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: an alert names each snapshot that is older than a day
    interval: 1m
    input_series:
      - {series: 'handoffdb_named_snapshot_age_seconds{instance="1",name="forgotten"}', values: "86280+60x10 stale"}
      - {series: 'handoffdb_named_snapshot_age_seconds{instance="1",name="tomorrow"}', values: "0x20"}
    alert_rule_test:
      - {alertname: HandoffDBSnapshotIsOld, eval_time: 1m}
      - alertname: HandoffDBSnapshotIsOld
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, name: forgotten}
            exp_annotations: {summary: The snapshot forgotten has retained overwritten rows for 1d 0h 3m 0s.}
      - {alertname: HandoffDBSnapshotIsOld, eval_time: 12m}
