# Prometheus alert rules for one cluster. See docs/monitoring.md.
groups:
  - name: sagaledger
    rules:
      - alert: SagaledgerAuditMismatch
        expr: sagaledger_audit_mismatches_total > 0
        labels: {severity: critical}
        annotations:
          summary: "Balances plus open holds differ from the total issued"
      - alert: SagaledgerAuditMissing
        expr: sum(increase(sagaledger_audits_total[10m])) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No background audit has finished in 10 minutes"
      - alert: SagaledgerSagaStuck
        expr: max by (shard) (sagaledger_oldest_active_saga_seconds and sagaledger_shard_serving == 1) > 30
        labels: {severity: critical}
        annotations:
          summary: "A saga of shard {{ $labels.shard }} has been active for more than 30 seconds"
      - alert: SagaledgerHoldOverdue
        expr: max by (shard) (sagaledger_hold_overdue_seconds and sagaledger_shard_serving == 1) > 10
        labels: {severity: critical}
        annotations:
          summary: "A hold of shard {{ $labels.shard }} is open more than 10 seconds after its deadline"
      - alert: SagaledgerShardUnowned
        expr: sum by (shard) (sagaledger_shard_owned) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no owner"
      - alert: SagaledgerReplicaLagging
        expr: sagaledger_shard_lag_entries > 1000 or sagaledger_shard_serving == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The replica of shard {{ $labels.shard }} on {{ $labels.instance }} is behind"
      - alert: SagaledgerDecisionsFenced
        expr: max by (shard) (sagaledger_fenced_decisions_total) > max by (shard) (sagaledger_fenced_decisions_total offset 5m)
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} rejected decisions of a former owner"
      - alert: SagaledgerOwnershipFlapping
        expr: max by (shard) (changes(sagaledger_shard_epoch[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} changed its epoch more than 5 times in 10 minutes"
      - alert: SagaledgerRecoveryBlocked
        expr: sagaledger_blocked_shards > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} rebooted or lost its disk while other sites are away; start them, with empty disks if need be"
      - alert: SagaledgerReplicaSetAside
        expr: sagaledger_set_aside_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds committed writes that the cluster lost"
      - alert: SagaledgerClockWrong
        expr: abs(sagaledger_clock_error_seconds) > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the majority of the sites"
      - alert: SagaledgerLogTimeAhead
        expr: max(sagaledger_log_time_lead_seconds) > 2
        labels: {severity: warning}
        annotations:
          summary: "Timestamps are ahead, because the clocks of three sites were"
      - alert: SagaledgerNodeUnreachable
        expr: max(sagaledger_unreachable_nodes) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A node is down or cut off from a peer"
      - alert: SagaledgerNodeStalled
        expr: sagaledger_health{state=~"log_stalled|storage_stalled|thread_stalled|disk_stalled|disk_full"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $labels.state }}, and leads no shard"

      - alert: SagaledgerNodeDegraded
        expr: sagaledger_degraded == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is slow, loses packets or stalls, and leads no shard"
      - alert: SagaledgerLinkFull
        expr: avg_over_time(sagaledger_peer_backlog_seconds[1m]) > 0.05
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A link from {{ $labels.instance }} to another site lacks bandwidth"
      - alert: SagaledgerUdpBlocked
        expr: sagaledger_peer_udp_blocked_links > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "UDP from {{ $labels.instance }} to a peer port is blocked, so packet loss lowers the throughput"
      - alert: SagaledgerTcpBlocked
        expr: sagaledger_peer_tcp_blocked_links > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "TCP from {{ $labels.instance }} to a peer port is blocked, so a node that restarts cannot connect"
      - alert: SagaledgerNodeNotReady
        expr: sagaledger_caught_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot serve every shard"
      - alert: SagaledgerDiskSlow
        expr: rate(sagaledger_wal_sync_seconds_total[5m]) / rate(sagaledger_wal_syncs_total[5m]) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "WAL syncs on {{ $labels.instance }} average more than 20 ms"
      - alert: SagaledgerDiskFilling
        expr: sagaledger_volume_free_bytes / sagaledger_volume_bytes < 0.15
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Less than 15% of the data volume of {{ $labels.instance }} is free"
      - alert: SagaledgerStateFilling
        # One participant that has taken all the accounts it may, 40% of the limit, must trigger this.
        expr: sagaledger_state_bytes / sagaledger_state_limit_bytes > 0.35
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The state of {{ $labels.instance }} is so large that a participant may get capacity_exceeded"
      - alert: SagaledgerApprovalPostsFailing
        expr: sum(rate(sagaledger_approval_post_failures_total[5m])) / sum(rate(sagaledger_approval_posts_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 5% of approval posts fail; the node logs name the participant"
