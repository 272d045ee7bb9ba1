# Prometheus alert rules for one cluster. See docs/monitoring.md.
groups:
  - name: sagaledger
    rules:
      - alert: SagaledgerClusterDown
        # Dead nodes export nothing, so a comparison alone would have no series to match.
        expr: absent(sagaledger_ready == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node is ready, or Prometheus can scrape none"
      - alert: SagaledgerScrapeFailing
        expr: up{job="sagaledger"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or refuses the token of Prometheus"
      - alert: SagaledgerAuditMismatch
        expr: sagaledger_audit_mismatched_currencies > 0
        labels: {severity: critical}
        annotations:
          summary: "Balances plus open holds differ from the total issued in the site of {{ $labels.instance }}"
      - alert: SagaledgerAuditMissing
        expr: sum(increase(sagaledger_audits_total[10m])) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No background audit has finished in 10 minutes"
      - alert: SagaledgerBackupOld
        expr: max(sagaledger_backup_age_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A restore from the archive would lose the last {{ $value | humanizeDuration }} of writes"
      - alert: SagaledgerBackupMissing
        # The age stays 0 on every node only without a writable archive.
        expr: max(sagaledger_backup_age_seconds) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The cluster has no writable archive, so nothing is backed up continuously"
      - alert: SagaledgerSagaStuck
        # A replica that is behind counts only while no replica of its shard serves.
        expr: >
          (max by (shard) (sagaledger_oldest_active_saga_seconds and sagaledger_shard_serving == 1)
          or max by (shard) (sagaledger_oldest_active_saga_seconds)) > 30
        labels: {severity: critical}
        annotations:
          summary: "A saga of shard {{ $labels.shard }} has been active for more than 30 seconds"
      - alert: SagaledgerHoldOverdue
        # A replica that is behind counts only while no replica of its shard serves.
        expr: >
          (max by (shard) (sagaledger_hold_overdue_seconds and sagaledger_shard_serving == 1)
          or max by (shard) (sagaledger_hold_overdue_seconds)) > 10
        labels: {severity: critical}
        annotations:
          summary: "A hold of shard {{ $labels.shard }} is open more than 10 seconds after its deadline"
      - alert: SagaledgerWindowStuck
        # The minimum ignores a replica that is behind.
        expr: min(sagaledger_window_closing_seconds) > 30
        labels: {severity: critical}
        annotations:
          summary: "A settlement window has been closing for more than 30 seconds"
      - alert: SagaledgerShardUnowned
        # The range keeps the shards whose replicas are all dead. SagaledgerClusterDown covers the death of every node.
        expr: >
          group by (shard) (last_over_time(sagaledger_shard_owned[1h]))
          unless on (shard) sagaledger_shard_owned == 1
          and on () sagaledger_ready
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no owner"
      - alert: SagaledgerQuorumAtRisk
        # A minority that is cut off can still be scraped. The last condition excludes failures of Prometheus alone.
        expr: >
          min(count by (shard) (sagaledger_shard_serving == 1 and on (instance) sagaledger_has_quorum == 1)) <= 3
          and on () max(sagaledger_unreachable_nodes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A shard has only {{ $value }} of its 5 replicas, and payments stop below 3"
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
          summary: "{{ $labels.instance }} has set aside data with writes that the cluster may have lost"
      - alert: SagaledgerLogTailAbandoned
        expr: sagaledger_abandoned_tails > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds writes that the cluster lost if two machines were restored from snapshots"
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
      - alert: SagaledgerArchiveLagging
        expr: max by (job) (sagaledger_archive_lag_seconds) > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Sealed history has waited over 15 minutes for the archive, so the disks are growing; the nodes' logs name the cause"
      - alert: SagaledgerArchiveFailing
        expr: rate(sagaledger_archive_failures_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps failing to read or write archived history; its log names the object"
      - alert: SagaledgerCertificateExpiring
        expr: sagaledger_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days"
      - alert: SagaledgerCertificateExpiryImminent
        # The range keeps the alert firing after the expiry, when Prometheus can no longer connect.
        expr: last_over_time(sagaledger_certificate_expiry_timestamp_seconds[6h]) - time() < 3 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} has expired, or expires within 3 days"
      - alert: SagaledgerCertificateReloadFailing
        expr: sagaledger_certificate_reload_failing == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses its new TLS files, and would fail after a restart; its log names the cause"
      - alert: SagaledgerArchiveObjectLost
        expr: sagaledger_archive_lost_objects > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Archived history is missing or damaged; the log of {{ $labels.instance }} names the objects to restore"
      - alert: SagaledgerBackupObjectLost
        expr: sagaledger_backup_lost_objects > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Some cuts of the backup need a missing or damaged object; the log of {{ $labels.instance }} names it"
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
      - alert: SagaledgerHeapFull
        # The minimum excludes garbage that a collection frees.
        expr: >
          min_over_time(jvm_memory_used_bytes{job="sagaledger", area="heap"}[5m])
          / jvm_memory_max_bytes{job="sagaledger", area="heap"} > 0.9
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The heap of {{ $labels.instance }} has been more than 90% full for 5 minutes"
      - alert: SagaledgerGcPausesHigh
        expr: sum by (instance) (rate(jvm_gc_collection_seconds_sum{job="sagaledger"}[1m])) > 0.2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} spends more than 20% of its time in garbage collection pauses"
      - alert: SagaledgerMemoryBudgetFull
        # One participant that has filled its share, which is half of the budget, must trigger this.
        expr: sagaledger_gateway_memory_reserved_bytes / sagaledger_gateway_memory_budget_bytes > 0.4
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Requests have reserved more than 40% of the memory budget of {{ $labels.instance }}"
      - alert: SagaledgerNodeRestarting
        expr: changes(process_start_time_seconds{job="sagaledger"}[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} restarted more than twice in 15 minutes; look for OOM kills and fatal errors"
      - alert: SagaledgerCapHeadroomLow
        # With a cap of 0, a participant pays only what it has received or paid in, and the alert fires when that is spent.
        expr: >
          min by (participant, currency) (sagaledger_net_debit_headroom)
          <= 0.1 * max by (participant, currency) (sagaledger_net_debit_cap)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.participant }} has used 90% or more of its net debit cap in {{ $labels.currency }}"
      - alert: SagaledgerParticipantOffline
        # The range covers a bank that keeps reconnecting without acknowledging, and a change of the reporting node.
        expr: max by (participant) (max_over_time(sagaledger_approval_offline[1m])) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.participant }} has no working stream or reachable endpoint, and has not signed off"
      - alert: SagaledgerApprovalEndpointDown
        expr: >
          sum by (participant) (rate(sagaledger_approval_post_failures_total[1m]))
          / sum by (participant) (rate(sagaledger_approval_posts_total[1m])) > 0.95
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "More than 95% of the approval posts to {{ $labels.participant }} fail"
      - alert: SagaledgerApprovalPostsFailing
        expr: >
          sum by (participant) (rate(sagaledger_approval_post_failures_total[5m]))
          / sum by (participant) (rate(sagaledger_approval_posts_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 5% of the approval posts to {{ $labels.participant }} fail"
