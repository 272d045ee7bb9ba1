# Run by AlertRulesTest, or with: promtool test rules clients/cli/src/test/resources/alert-tests.yml
# There is one sample every 10 s, and each fault starts after 10 minutes.
rule_files: [../../../../../deploy/alerts.yml]
evaluation_interval: 10s
tests:
  - name: every node is dead
    interval: 10s
    input_series:
      - {series: 'sagaledger_ready{instance="a"}', values: 1x60 stale}
      - {series: 'sagaledger_ready{instance="b"}', values: 1x60 stale}
    promql_expr_test:
      - expr: &ClusterDown count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerClusterDown", alertstate="firing"})
        eval_time: 10m30s
        exp_samples: []
      - {expr: *ClusterDown, eval_time: 10m40s, exp_samples: [{labels: '{}', value: 1}]}
  - name: the last node is not ready
    interval: 10s
    input_series:
      - {series: 'sagaledger_ready{instance="a"}', values: 1 stale}
      - {series: 'sagaledger_ready{instance="b"}', values: 1x60 0x120}
    promql_expr_test:
      - expr: *ClusterDown
        eval_time: 10m30s
        exp_samples: []
      - {expr: *ClusterDown, eval_time: 10m40s, exp_samples: [{labels: '{}', value: 1}]}
  - name: a scrape fails
    interval: 10s
    input_series:
      - {series: 'up{job="sagaledger", instance="a"}', values: 1x60 0x120}
      - {series: 'up{job="other", instance="b"}', values: 0x60 0x120}
    promql_expr_test:
      - expr: &ScrapeFailing count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerScrapeFailing", alertstate="firing"})
        eval_time: 11m
        exp_samples: []
      - {expr: *ScrapeFailing, eval_time: 11m10s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: an audit finds a mismatch
    interval: 10s
    input_series:
      - {series: 'sagaledger_audit_mismatched_currencies{instance="a"}', values: 0x60 1x120 0x6}
    promql_expr_test:
      - expr: &AuditMismatch count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerAuditMismatch", alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - {expr: *AuditMismatch, eval_time: 10m10s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
      - {expr: *AuditMismatch, eval_time: 31m, exp_samples: []}
  - name: audits stop
    interval: 10s
    input_series:
      - {series: 'sagaledger_audits_total{instance="a"}', values: 0+1x60 60x150}
      - {series: 'sagaledger_audits_total{instance="b"}', values: 0x210}
    promql_expr_test:
      - expr: &AuditMissing count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerAuditMissing", alertstate="firing"})
        eval_time: 29m
        exp_samples: []
      - {expr: *AuditMissing, eval_time: 31m, exp_samples: [{labels: '{}', value: 1}]}
  - name: a saga is stuck on a serving replica, and earlier only on a lagging one
    interval: 10s
    input_series:
      - {series: 'sagaledger_oldest_active_saga_seconds{instance="a", shard="1"}', values: 30x60 45x120}
      - {series: 'sagaledger_shard_serving{instance="a", shard="1"}', values: 1x180}
      - {series: 'sagaledger_oldest_active_saga_seconds{instance="b", shard="1"}', values: 99x180}
      - {series: 'sagaledger_shard_serving{instance="b", shard="1"}', values: 0x180}
    promql_expr_test:
      - expr: &SagaStuck count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerSagaStuck", alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - {expr: *SagaStuck, eval_time: 10m10s, exp_samples: [{labels: '{shard="1"}', value: 1}]}
  - name: a window does not close, and earlier seems so only on a lagging replica
    interval: 10s
    input_series:
      - {series: 'sagaledger_window_closing_seconds{instance="a", shard="5"}', values: 0x60 45x120}
      - {series: 'sagaledger_window_closing_seconds{instance="b", shard="5"}', values: 99x180}
    promql_expr_test:
      - expr: &WindowStuck count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerWindowStuck", alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - {expr: *WindowStuck, eval_time: 10m10s, exp_samples: [{labels: '{}', value: 1}]}
  - name: a saga is stuck while no replica serves
    interval: 10s
    input_series:
      - {series: 'sagaledger_oldest_active_saga_seconds{instance="a", shard="1"}', values: 0x60 45x120}
      - {series: 'sagaledger_shard_serving{instance="a", shard="1"}', values: 0x180}
      - {series: 'sagaledger_oldest_active_saga_seconds{instance="b", shard="1"}', values: 0x180}
      - {series: 'sagaledger_shard_serving{instance="b", shard="1"}', values: 0x180}
    promql_expr_test:
      - expr: *SagaStuck
        eval_time: 10m
        exp_samples: []
      - {expr: *SagaStuck, eval_time: 10m10s, exp_samples: [{labels: '{shard="1"}', value: 1}]}
  - name: a hold is overdue on a serving replica, and earlier only on a lagging one
    interval: 10s
    input_series:
      - {series: 'sagaledger_hold_overdue_seconds{instance="a", shard="1"}', values: 10x60 45x120}
      - {series: 'sagaledger_shard_serving{instance="a", shard="1"}', values: 1x180}
      - {series: 'sagaledger_hold_overdue_seconds{instance="b", shard="1"}', values: 99x180}
      - {series: 'sagaledger_shard_serving{instance="b", shard="1"}', values: 0x180}
    promql_expr_test:
      - expr: &HoldOverdue count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerHoldOverdue", alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - {expr: *HoldOverdue, eval_time: 10m10s, exp_samples: [{labels: '{shard="1"}', value: 1}]}
  - name: a hold is overdue while no replica serves
    interval: 10s
    input_series:
      - {series: 'sagaledger_hold_overdue_seconds{instance="a", shard="1"}', values: 0x60 45x120}
      - {series: 'sagaledger_shard_serving{instance="a", shard="1"}', values: 0x180}
      - {series: 'sagaledger_hold_overdue_seconds{instance="b", shard="1"}', values: 0x180}
      - {series: 'sagaledger_shard_serving{instance="b", shard="1"}', values: 0x180}
    promql_expr_test:
      - expr: *HoldOverdue
        eval_time: 10m
        exp_samples: []
      - {expr: *HoldOverdue, eval_time: 10m10s, exp_samples: [{labels: '{shard="1"}', value: 1}]}
  - name: a shard loses its owner
    interval: 10s
    input_series:
      - {series: 'sagaledger_shard_owned{instance="a", shard="1"}', values: 1x60 0x120}
      - {series: 'sagaledger_shard_owned{instance="b", shard="1"}', values: 0x180}
      - {series: 'sagaledger_ready{instance="a"}', values: 1x180}
    promql_expr_test:
      - expr: &ShardUnowned count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerShardUnowned", alertstate="firing"})
        eval_time: 10m30s
        exp_samples: []
      - {expr: *ShardUnowned, eval_time: 10m40s, exp_samples: [{labels: '{shard="1"}', value: 1}]}
  - name: every replica of one shard is dead
    interval: 10s
    input_series:
      - {series: 'sagaledger_shard_owned{instance="a", shard="1"}', values: 1x60 stale}
      - {series: 'sagaledger_shard_owned{instance="b", shard="2"}', values: 1x180}
      - {series: 'sagaledger_ready{instance="b"}', values: 1x180}
    promql_expr_test:
      - expr: *ShardUnowned
        eval_time: 10m30s
        exp_samples: []
      - {expr: *ShardUnowned, eval_time: 10m40s, exp_samples: [{labels: '{shard="1"}', value: 1}]}
  - name: a dead cluster raises no alert per shard
    interval: 10s
    input_series:
      - {series: 'sagaledger_shard_owned{instance="a", shard="1"}', values: 1x60 stale}
      - {series: 'sagaledger_ready{instance="a"}', values: 1x60 stale}
    promql_expr_test:
      - expr: *ShardUnowned
        eval_time: 12m
        exp_samples: []
  - name: a replica lags
    interval: 10s
    input_series:
      - {series: 'sagaledger_shard_lag_entries{instance="a", shard="1"}', values: 1000x60 1001x120}
    promql_expr_test:
      - expr: &ReplicaLagging count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerReplicaLagging", alertstate="firing"})
        eval_time: 12m
        exp_samples: []
      - {expr: *ReplicaLagging, eval_time: 12m10s, exp_samples: [{labels: '{instance="a", shard="1"}', value: 1}]}
  - name: a replica does not serve
    interval: 10s
    input_series:
      - {series: 'sagaledger_shard_serving{instance="a", shard="1"}', values: 1x60 0x120}
    promql_expr_test:
      - expr: *ReplicaLagging
        eval_time: 12m
        exp_samples: []
      - {expr: *ReplicaLagging, eval_time: 12m10s, exp_samples: [{labels: '{instance="a", shard="1"}', value: 1}]}
  - name: a decision is fenced
    interval: 10s
    input_series:
      - {series: 'sagaledger_fenced_decisions_total{instance="a", shard="1"}', values: 3x60 4x120}
    promql_expr_test:
      - expr: &DecisionsFenced count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerDecisionsFenced", alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - {expr: *DecisionsFenced, eval_time: 10m10s, exp_samples: [{labels: '{shard="1"}', value: 1}]}
  - name: the epoch changes six times
    interval: 10s
    input_series:
      - {series: 'sagaledger_shard_epoch{instance="a", shard="1"}', values: 1x60 2+1x20}
    promql_expr_test:
      - expr: &OwnershipFlapping count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerOwnershipFlapping", alertstate="firing"})
        eval_time: 10m50s
        exp_samples: []
      - {expr: *OwnershipFlapping, eval_time: 11m, exp_samples: [{labels: '{shard="1"}', value: 1}]}
  - name: a recovery is blocked
    interval: 10s
    input_series:
      - {series: 'sagaledger_blocked_shards{instance="a"}', values: 0x60 1x120}
    promql_expr_test:
      - expr: &RecoveryBlocked count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerRecoveryBlocked", alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - {expr: *RecoveryBlocked, eval_time: 10m10s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: a replica is set aside
    interval: 10s
    input_series:
      - {series: 'sagaledger_set_aside_replicas{instance="a"}', values: 0x60 1x120}
    promql_expr_test:
      - expr: &ReplicaSetAside count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerReplicaSetAside", alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - {expr: *ReplicaSetAside, eval_time: 10m10s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: the tail of a log is abandoned
    interval: 10s
    input_series:
      - {series: 'sagaledger_abandoned_tails{instance="a"}', values: 0x60 1x120}
    promql_expr_test:
      - expr: &LogTailAbandoned count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerLogTailAbandoned", alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - {expr: *LogTailAbandoned, eval_time: 10m10s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: a clock is behind
    interval: 10s
    input_series:
      - {series: 'sagaledger_clock_error_seconds{instance="a"}', values: 2x60 -3x120}
    promql_expr_test:
      - expr: &ClockWrong count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerClockWrong", alertstate="firing"})
        eval_time: 11m
        exp_samples: []
      - {expr: *ClockWrong, eval_time: 11m10s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: log time is ahead
    interval: 10s
    input_series:
      - {series: 'sagaledger_log_time_lead_seconds{instance="a"}', values: 2x60 3x120}
    promql_expr_test:
      - expr: &LogTimeAhead count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerLogTimeAhead", alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - {expr: *LogTimeAhead, eval_time: 10m10s, exp_samples: [{labels: '{}', value: 1}]}
  - name: a peer is unreachable
    interval: 10s
    input_series:
      - {series: 'sagaledger_unreachable_nodes{instance="a"}', values: 0x60 1x120}
    promql_expr_test:
      - expr: &NodeUnreachable count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerNodeUnreachable", alertstate="firing"})
        eval_time: 11m
        exp_samples: []
      - {expr: *NodeUnreachable, eval_time: 11m10s, exp_samples: [{labels: '{}', value: 1}]}
  - name: a disk is full
    interval: 10s
    input_series:
      - {series: 'sagaledger_health{instance="a", state="disk_full"}', values: 0x60 1x120}
      - {series: 'sagaledger_health{instance="b", state="healthy"}', values: 1x180}
    promql_expr_test:
      - expr: &NodeStalled count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerNodeStalled", alertstate="firing"})
        eval_time: 11m
        exp_samples: []
      - {expr: *NodeStalled, eval_time: 11m10s, exp_samples: [{labels: '{instance="a", state="disk_full"}', value: 1}]}
  - name: a node is degraded
    interval: 10s
    input_series:
      - {series: 'sagaledger_degraded{instance="a"}', values: 0x60 1x120}
    promql_expr_test:
      - expr: &NodeDegraded count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerNodeDegraded", alertstate="firing"})
        eval_time: 15m
        exp_samples: []
      - {expr: *NodeDegraded, eval_time: 15m10s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: a link has a backlog
    interval: 10s
    input_series:
      - {series: 'sagaledger_peer_backlog_seconds{instance="a"}', values: 0.04x60 0.5x120}
    promql_expr_test:
      - expr: &LinkFull count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerLinkFull", alertstate="firing"})
        eval_time: 11m
        exp_samples: []
      - {expr: *LinkFull, eval_time: 11m10s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: UDP is blocked
    interval: 10s
    input_series:
      - {series: 'sagaledger_peer_udp_blocked_links{instance="a"}', values: 0x60 1x120}
    promql_expr_test:
      - expr: &UdpBlocked count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerUdpBlocked", alertstate="firing"})
        eval_time: 15m
        exp_samples: []
      - {expr: *UdpBlocked, eval_time: 15m10s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: TCP is blocked
    interval: 10s
    input_series:
      - {series: 'sagaledger_peer_tcp_blocked_links{instance="a"}', values: 0x60 1x120}
    promql_expr_test:
      - expr: &TcpBlocked count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerTcpBlocked", alertstate="firing"})
        eval_time: 11m
        exp_samples: []
      - {expr: *TcpBlocked, eval_time: 11m10s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: a node has not caught up
    interval: 10s
    input_series:
      - {series: 'sagaledger_caught_up{instance="a"}', values: 1x60 0x120}
    promql_expr_test:
      - expr: &NodeNotReady count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerNodeNotReady", alertstate="firing"})
        eval_time: 12m
        exp_samples: []
      - {expr: *NodeNotReady, eval_time: 12m10s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: syncs take 100 ms instead of 10 ms
    interval: 10s
    input_series:
      - {series: 'sagaledger_wal_sync_seconds_total{instance="a"}', values: 0+1x60 70+10x120}
      - {series: 'sagaledger_wal_syncs_total{instance="a"}', values: 0+100x180}
    promql_expr_test:
      - expr: &DiskSlow count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerDiskSlow", alertstate="firing"})
        eval_time: 15m
        exp_samples: []
      - {expr: *DiskSlow, eval_time: 16m, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: a volume fills
    interval: 10s
    input_series:
      - {series: 'sagaledger_volume_free_bytes{instance="a"}', values: 15x60 14x120}
      - {series: 'sagaledger_volume_bytes{instance="a"}', values: 100x180}
    promql_expr_test:
      - expr: &DiskFilling count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerDiskFilling", alertstate="firing"})
        eval_time: 11m
        exp_samples: []
      - {expr: *DiskFilling, eval_time: 11m10s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: the state grows
    interval: 10s
    input_series:
      - {series: 'sagaledger_state_bytes{instance="a"}', values: 35x60 40x120}
      - {series: 'sagaledger_state_limit_bytes{instance="a"}', values: 100x180}
    promql_expr_test:
      - expr: &StateFilling count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerStateFilling", alertstate="firing"})
        eval_time: 15m
        exp_samples: []
      - {expr: *StateFilling, eval_time: 15m10s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: collections stop freeing the heap
    interval: 10s
    input_series:
      - {series: 'jvm_memory_used_bytes{job="sagaledger", instance="a", area="heap"}', values: 99x20 50 99x20 50 99x17 50 95x120}
      - {series: 'jvm_memory_max_bytes{job="sagaledger", instance="a", area="heap"}', values: 100x180}
    promql_expr_test:
      - expr: &HeapFull count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerHeapFull", alertstate="firing"})
        eval_time: 15m
        exp_samples: []
      - {expr: *HeapFull, eval_time: 16m30s, exp_samples: [{labels: '{area="heap", instance="a"}', value: 1}]}
  - name: pauses take 50% of the time instead of 10%
    interval: 10s
    input_series:
      - {series: 'jvm_gc_collection_seconds_sum{job="sagaledger", instance="a", gc="G1 Young Generation"}', values: 0+1x60 65+5x120}
    promql_expr_test:
      - expr: &GcPausesHigh count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerGcPausesHigh", alertstate="firing"})
        eval_time: 12m
        exp_samples: []
      - {expr: *GcPausesHigh, eval_time: 13m, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: requests fill the memory budget
    interval: 10s
    input_series:
      - {series: 'sagaledger_gateway_memory_reserved_bytes{instance="a"}', values: 40x60 41x120}
      - {series: 'sagaledger_gateway_memory_budget_bytes{instance="a"}', values: 100x180}
    promql_expr_test:
      - expr: &MemoryBudgetFull count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerMemoryBudgetFull", alertstate="firing"})
        eval_time: 12m
        exp_samples: []
      - {expr: *MemoryBudgetFull, eval_time: 12m10s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: a node restarts three times
    interval: 10s
    input_series:
      - {series: 'process_start_time_seconds{job="sagaledger", instance="a"}', values: 1x60 2 3 4x20}
    promql_expr_test:
      - expr: &NodeRestarting count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerNodeRestarting", alertstate="firing"})
        eval_time: 10m20s
        exp_samples: []
      - {expr: *NodeRestarting, eval_time: 10m30s, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: the uploads of one node stop
    interval: 10s
    input_series:
      - {series: 'sagaledger_backup_age_seconds{instance="a"}', values: 15x30 25+10x30}
      - {series: 'sagaledger_backup_age_seconds{instance="b"}', values: 15x61}
    promql_expr_test:
      - expr: &BackupOld count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerBackupOld", alertstate="firing"})
        eval_time: 6m30s
        exp_samples: []
      - {expr: *BackupOld, eval_time: 7m, exp_samples: [{labels: '{}', value: 1}]}
  - name: all posts to a participant with 0.1% of the traffic fail, after half did
    interval: 10s
    input_series:
      - {series: 'sagaledger_approval_posts_total{instance="a", participant="small"}', values: 0+10x180}
      - {series: 'sagaledger_approval_post_failures_total{instance="a", participant="small"}', values: 0+5x60 310+10x120}
      - {series: 'sagaledger_approval_posts_total{instance="a", participant="large"}', values: 0+10000x180}
      - {series: 'sagaledger_approval_post_failures_total{instance="a", participant="large"}', values: 0x180}
    promql_expr_test:
      - expr: &ApprovalEndpointDown count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerApprovalEndpointDown", alertstate="firing"})
        eval_time: 11m
        exp_samples: []
      - {expr: *ApprovalEndpointDown, eval_time: 12m10s, exp_samples: [{labels: '{participant="small"}', value: 1}]}
  - name: half of the posts to a participant with 0.1% of the traffic fail
    interval: 10s
    input_series:
      - {series: 'sagaledger_approval_posts_total{instance="a", participant="small"}', values: 0+10x180}
      - {series: 'sagaledger_approval_post_failures_total{instance="a", participant="small"}', values: 0+0x60 5+5x120}
      - {series: 'sagaledger_approval_posts_total{instance="a", participant="large"}', values: 0+10000x180}
      - {series: 'sagaledger_approval_post_failures_total{instance="a", participant="large"}', values: 0x180}
    promql_expr_test:
      - expr: &ApprovalPostsFailing count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerApprovalPostsFailing", alertstate="firing"})
        eval_time: 15m
        exp_samples: []
      - {expr: *ApprovalPostsFailing, eval_time: 16m, exp_samples: [{labels: '{participant="small"}', value: 1}]}
  - name: the archive fails from minute 10 on
    interval: 1m
    input_series:
      - {series: 'sagaledger_archive_lag_seconds{instance="a"}', values: 2x10 60+60x30}
      - {series: 'sagaledger_archive_failures_total{instance="a"}', values: 0 1x9 60+60x30}
      - {series: 'sagaledger_archive_lost_objects{instance="a"}', values: 0 1 0x17 1x20}
      - {series: 'sagaledger_backup_lost_objects{instance="a"}', values: 0 1 0x17 1x20}
    promql_expr_test:
      - expr: &ArchiveLagging count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerArchiveLagging", alertstate="firing"})
        eval_time: 24m
        exp_samples: []
      - {expr: *ArchiveLagging, eval_time: 27m, exp_samples: [{labels: '{}', value: 1}]}
      - expr: &ArchiveObjectLost count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerArchiveObjectLost", alertstate="firing"})
        eval_time: 24m
        exp_samples: []
      - {expr: *ArchiveObjectLost, eval_time: 27m, exp_samples: [{labels: '{instance="a"}', value: 1}]}
      - expr: &BackupObjectLost count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerBackupObjectLost", alertstate="firing"})
        eval_time: 24m
        exp_samples: []
      - {expr: *BackupObjectLost, eval_time: 27m, exp_samples: [{labels: '{instance="a"}', value: 1}]}
      - expr: &ArchiveFailing count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerArchiveFailing", alertstate="firing"})
        eval_time: 24m
        exp_samples: []
      - {expr: *ArchiveFailing, eval_time: 27m, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: a certificate has 30 days left at minute 10, and the files of its renewal are refused until minute 20
    interval: 1m
    input_series:
      - {series: 'sagaledger_certificate_expiry_timestamp_seconds{instance="a", certificate="api"}', values: 2592600x19 9000000x5}
      - {series: 'sagaledger_certificate_reload_failing{instance="a"}', values: 0x14 1x4 0x5}
    promql_expr_test:
      - expr: &CertificateExpiring count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerCertificateExpiring", alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - {expr: *CertificateExpiring, eval_time: 11m, exp_samples: [{labels: '{instance="a", certificate="api"}', value: 1}]}
      - {expr: *CertificateExpiring, eval_time: 21m, exp_samples: []}
      - expr: &CertificateReloadFailing count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerCertificateReloadFailing", alertstate="firing"})
        eval_time: 15m30s
        exp_samples: []
      - {expr: *CertificateReloadFailing, eval_time: 16m, exp_samples: [{labels: '{instance="a"}', value: 1}]}
  - name: a certificate has 3 days left at minute 10, and scrapes fail from minute 12 on
    interval: 1m
    input_series:
      - {series: 'sagaledger_certificate_expiry_timestamp_seconds{instance="a", certificate="peer"}', values: 259800x11 stale}
    promql_expr_test:
      - expr: &CertificateExpiryImminent count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerCertificateExpiryImminent", alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - {expr: *CertificateExpiryImminent, eval_time: 30m, exp_samples: [{labels: '{instance="a", certificate="peer"}', value: 1}]}
  - name: a bank has 5% of its cap left from minute 10 until a pay-in at minute 20
    interval: 1m
    input_series:
      - {series: 'sagaledger_net_debit_cap{instance="a", participant="north", currency="EUR"}', values: 1000x25}
      - {series: 'sagaledger_net_debit_headroom{instance="a", participant="north", currency="EUR"}', values: 101x9 50x9 900x5}
    promql_expr_test:
      - expr: &CapHeadroomLow count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerCapHeadroomLow", alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - {expr: *CapHeadroomLow, eval_time: 12m, exp_samples: [{labels: '{participant="north", currency="EUR"}', value: 1}]}
      - {expr: *CapHeadroomLow, eval_time: 21m, exp_samples: []}
  - name: a bank is offline for 20 s, and another for most of the time from minute 10 on
    interval: 10s
    input_series:
      - {series: 'sagaledger_approval_offline{instance="a", participant="brief"}', values: 0x60 1 1 0x60}
      - {series: 'sagaledger_approval_offline{instance="a", participant="down"}', values: 0x60 1 1 0 1 1 0 stale}
      - {series: 'sagaledger_approval_offline{instance="b", participant="down"}', values: _x68 1 0 1x10 0x20}
    promql_expr_test:
      - expr: &ParticipantOffline count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerParticipantOffline", alertstate="firing"})
        eval_time: 12m
        exp_samples: []
      - {expr: *ParticipantOffline, eval_time: 12m10s, exp_samples: [{labels: '{participant="down"}', value: 1}]}
      - {expr: *ParticipantOffline, eval_time: 15m, exp_samples: []}
  - name: the archive is removed at minute 15, and one node never uploads
    interval: 1m
    input_series:
      - {series: 'sagaledger_backup_age_seconds{instance="a"}', values: 15x14 0x20}
      - {series: 'sagaledger_backup_age_seconds{instance="b"}', values: 0x35}
    promql_expr_test:
      - expr: &BackupMissing count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerBackupMissing", alertstate="firing"})
        eval_time: 24m
        exp_samples: []
      - {expr: *BackupMissing, eval_time: 25m, exp_samples: [{labels: '{}', value: 1}]}
  - name: one site dies at minute 5, and another is cut off from minute 10 to 20
    interval: 1m
    input_series:
      - {series: 'sagaledger_shard_serving{instance="a", shard="1"}', values: 1x40}
      - {series: 'sagaledger_has_quorum{instance="a"}', values: 1x40}
      - {series: 'sagaledger_shard_serving{instance="b", shard="1"}', values: 1x40}
      - {series: 'sagaledger_has_quorum{instance="b"}', values: 1x40}
      - {series: 'sagaledger_shard_serving{instance="c", shard="1"}', values: 1x40}
      - {series: 'sagaledger_has_quorum{instance="c"}', values: 1x40}
      - {series: 'sagaledger_shard_serving{instance="d", shard="1"}', values: 1x40}
      - {series: 'sagaledger_has_quorum{instance="d"}', values: 1x9 0x9 1x20}
      - {series: 'sagaledger_shard_serving{instance="e", shard="1"}', values: 1x4 stale}
      - {series: 'sagaledger_has_quorum{instance="e"}', values: 1x4 stale}
      - {series: 'sagaledger_unreachable_nodes{instance="a"}', values: 0x4 1x4 2x9 1x20}
    promql_expr_test:
      - expr: &QuorumAtRisk count without (alertname, alertstate, severity, job) (ALERTS{alertname="SagaledgerQuorumAtRisk", alertstate="firing"})
        eval_time: 10m30s
        exp_samples: []
      - {expr: *QuorumAtRisk, eval_time: 11m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: *QuorumAtRisk, eval_time: 20m, exp_samples: []}
  - name: two healthy sites are not scraped
    interval: 1m
    input_series:
      - {series: 'sagaledger_shard_serving{instance="a", shard="1"}', values: 1x40}
      - {series: 'sagaledger_has_quorum{instance="a"}', values: 1x40}
      - {series: 'sagaledger_shard_serving{instance="b", shard="1"}', values: 1x40}
      - {series: 'sagaledger_has_quorum{instance="b"}', values: 1x40}
      - {series: 'sagaledger_shard_serving{instance="c", shard="1"}', values: 1x40}
      - {series: 'sagaledger_has_quorum{instance="c"}', values: 1x40}
      - {series: 'sagaledger_unreachable_nodes{instance="a"}', values: 0x40}
    promql_expr_test:
      - {expr: *QuorumAtRisk, eval_time: 11m, exp_samples: []}
