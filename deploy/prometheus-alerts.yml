groups:
  - name: livemirror
    rules:
      - alert: LivemirrorSourceLate
        expr: min by (source) (livemirror_source_lag_seconds{stage="applied"}) > 0.05
        for: 1m
        annotations:
          summary: "{{ $labels.source }} is {{ $value | humanizeDuration }} behind and holds every snapshot back"
      - alert: LivemirrorSourceWithoutLeader
        expr: max by (source) (livemirror_source_has_leader) == 0
        for: 15s
        annotations:
          summary: "{{ $labels.source }} has no leader; a majority of its nodes must be running"
      - alert: LivemirrorSourceError
        expr: max by (source) (livemirror_source_has_error) == 1
        for: 1m
        annotations:
          summary: "{{ $labels.source }} has an error; see system.sources"
      - alert: LivemirrorSourceAnomalies
        expr: max by (source) (delta(livemirror_source_anomalies_total[10m])) > 0
        annotations:
          summary: "Changes of {{ $labels.source }} found unexpected or missing keys"
      - alert: LivemirrorQueriesRefused
        expr: sum(rate(livemirror_queries_total{outcome="stale"}[5m])) / sum(rate(livemirror_queries_total[5m])) > 0.01
        for: 5m
        annotations:
          summary: "{{ $value | humanizePercentage }} of the queries are refused as stale"
      - alert: LivemirrorNodeDown
        expr: last_over_time(livemirror_ready[1h]) unless livemirror_ready
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} has stopped answering; its sources tolerate no second failure"
      - alert: LivemirrorNodeNotReady
        expr: livemirror_ready == 0
        for: 10m
        annotations:
          summary: "{{ $labels.instance }} has replicas that have not caught up"
      - alert: LivemirrorRewriteBacklog
        expr: livemirror_table_rewrite_backlog_rows > 0.25 * livemirror_table_live_rows + 1000000
        for: 30m
        annotations:
          summary: "Rewrites of {{ $labels.table }} on {{ $labels.instance }} do not keep up with its deletes"
      - alert: LivemirrorOldPin
        expr: livemirror_oldest_pin_age_seconds > 7200
        annotations:
          summary: "A query on {{ $labels.instance }} has retained replaced files for two hours; see system.pins"
