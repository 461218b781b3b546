# Unit tests for "promtool test rules". e2e/archive_unnoticed_loss_test.go shows that real nodes export such series.
rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: a recovery loses the start of an archive, until the operator repeats it
    interval: 1m
    input_series:
      - {series: 'handoffdb_archive_generation{instance="2"}', values: "500x4 stale"}
      - {series: 'handoffdb_archive_lag_seconds{instance="2"}', values: "2x4 stale"}
      - {series: 'handoffdb_archive_generation{instance="1"}', values: "_x10 0x9 900x9"}
      - {series: 'handoffdb_archive_lag_seconds{instance="1"}', values: "_x20 2x9"}
    alert_rule_test:
      - {alertname: HandoffDBArchiveIsLost, eval_time: 8m}
      - alertname: HandoffDBArchiveIsLost
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The cluster has lost the start of its archive, and archives nothing. Repeat `handoffdb backup archive start` with all its flags."}
      - {alertname: HandoffDBArchiveIsLost, eval_time: 21m}
  - name: a stopped archive keeps its generation
    interval: 1m
    input_series:
      - {series: 'handoffdb_archive_generation{instance="1"}', values: "500x20"}
      - {series: 'handoffdb_archive_lag_seconds{instance="1"}', values: "2x4 stale"}
    alert_rule_test:
      - {alertname: HandoffDBArchiveIsLost, eval_time: 15m}
