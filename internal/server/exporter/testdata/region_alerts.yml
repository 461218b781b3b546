# Unit tests for "promtool test rules". e2e/regions_test.go shows that real nodes export such series.
rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: a violation alerts only if it outlasts a repair
    interval: 1m
    input_series:
      - {series: 'handoffdb_misplaced_partitions{instance="1"}', values: "3x9 0x9 3x20 0x5"}
      - {series: 'handoffdb_misplaced_partitions{instance="2"}', values: "0x19 4x20 0x5"}
    alert_rule_test:
      - {alertname: HandoffDBPolicyViolated, eval_time: 16m}
      - {alertname: HandoffDBPolicyViolated, eval_time: 34m}
      - alertname: HandoffDBPolicyViolated
        eval_time: 36m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 7 partitions may not survive the loss of a zone or region.}
      - {alertname: HandoffDBPolicyViolated, eval_time: 43m}
  - name: only the leaders of less preferred regions count
    interval: 1m
    input_series:
      - {series: 'handoffdb_leader_rank{instance="a"}', values: "0x40"}
      - {series: 'handoffdb_leader_rank{instance="b"}', values: "1x40"}
      - {series: 'handoffdb_leader_rank{instance="c"}', values: "2x40"}
      - {series: 'handoffdb_leaders{instance="a"}', values: "50x19 30x20"}
      - {series: 'handoffdb_leaders{instance="b"}', values: "0x19 20x20"}
      - {series: 'handoffdb_leaders{instance="c"}', values: "0x40"}
    alert_rule_test:
      - {alertname: HandoffDBLeadersOutsideRegion, eval_time: 34m}
      - alertname: HandoffDBLeadersOutsideRegion
        eval_time: 36m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 20 leaders are outside the most preferred region.}
  - name: an upgrade alerts only if it stays unfinished
    interval: 1m
    input_series:
      - {series: 'handoffdb_node_info{instance="1",zone="a/1",build_version="old"}', values: "1x59 stale"}
      - {series: 'handoffdb_node_info{instance="1",zone="a/1",build_version="new"}', values: "_x60 1x540"}
      - {series: 'handoffdb_node_info{instance="2",zone="b/1",build_version="old"}', values: "1x479 stale"}
      - {series: 'handoffdb_node_info{instance="2",zone="b/1",build_version="new"}', values: "_x480 1x120"}
    alert_rule_test:
      - {alertname: HandoffDBMixedBuilds, eval_time: 6h30m}
      - alertname: HandoffDBMixedBuilds
        eval_time: 7h30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: The nodes run 2 different builds.}
      - {alertname: HandoffDBMixedBuilds, eval_time: 8h10m}
