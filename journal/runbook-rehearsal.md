# Rehearsing the runbook under load

Each procedure ran once, with the distribution from `bin/package`, on `dev up --tls` with five nodes, 20 shards and WAN delays. The model that ran them had
read the source. The host was shared, with a load average of 45 to 125 on 32 cores.

The Java client sent 200 transfers/s with its default settings, and was recreated every 2 s from the current token and `ca.crt`. Each transfer asked an approval
endpoint that checked its signature. Prometheus scraped the nodes, and the archive was an encrypted SeaweedFS bucket. A miss is a transfer that did not
complete. After each of the three load runs, all 200 balances matched the client's own ledger. Without a procedure, the slowest transfer took 891 ms.

| Procedure | Transfers | Misses | Slowest, ms |
|---|---|---|---|
| Rotate a participant's token | 3,177 | 0 | 895 |
| Rotate a signing secret | 2,093 | 0 | 644 |
| Rotate the tokens of `init` and Prometheus | 3,419 | 0 | 635 |
| Renew certificates from a separate cluster directory | 4,328 | 0 | 548 |
| Change the authority, then restart a node | 5,514 | 0 | 741 |
| Change to supplied RSA certificates with an intermediate, then kill and start a node | 3,573 | 0 | 1,298 |
| Renew from a supplied RSA authority that is second in its bundle | 1,484 | 0 | 597 |
| Rotate the archive's key, 186 objects | 2,670 | 0 | 542 |
| Replace the S3 credentials | 2,013 | 0 | 525 |
| Restart a node | 2,443 | 0 | 837 |
| Upgrade one node and roll it back, between two builds of level 3 | 4,312 | 0 | 963 |
| Upgrade node by node, between those builds | 11,287 | 0 | 1,058 |
| Drain and undrain a site | 1,457 | 0 | 779 |
| Start two added nodes and rebalance | 5,096 | 0 | 826 |
| Move a shard | 1,160 | 0 | 726 |
| Remove two nodes | 6,404 | 0 | 1,028 |
| Replace a machine | 3,368 | 0 | 1,403 |
| Two sites down | 3,504 | 0 | 1,503 |
| A site cut off | 2,543 | 0 | 1,271 |
| A failed disk | 3,556 | 0 | 1,340 |
| A damaged checkpoint, and a deep audit at two sites | 2,739 | 0 | 733 |
| A full backup | 1,153 | 0 | 595 |
| The archive down for 15 minutes | 177,981 | 0 | 1,928 |
| Stop a participant and release its one hold | 3,704 | 0 | 584 |
| Three sites down | 3,558 | 0 | 8,880 |
| Every certificate expired, then renewed | 3,391 | 0 | 8,712 |
| A blocked recovery, ended by empty nodes | 9,700 | 18 | 34,578 |
| A forced recovery | 16,661 | 46 | 44,068 |
| The approval endpoint down for longer than the timeout | 4,093 | 1,109 | 10,313 |

Every miss ended as `expired`. Afterwards, `dev restore` from the full backup and from the archive each passed a deep audit. The store kept accepting
the old S3 key until it restarted. It then refused that key, and the backup was current at the first check, 46 s later.

These alerts fired: `BackupOld`, `ArchiveFailing`, `CertificateExpiring`, `CertificateExpiryImminent`, `NodeUnreachable`, `NodeRestarting`, `OwnershipFlapping`,
`ScrapeFailing` and `ClusterDown`. Every query of the dashboard returned data, and its rate read 205 transfers/s. Grafana itself was not available.

## What failed or misled

| Finding | Change |
|---|---|
| With an encrypted archive, an added node did not start, because it had no key file. | `add-node` and `replace-node` copy it between local nodes, and otherwise name it. |
| `rebalance` then waited for that node for 14 minutes. | It warns about a destination that does not answer. |
| The runbook added nodes to Prometheus after the rebalance, so `ShardUnowned` became pending for their shards. | The steps are reordered. |
| `dev replace-node` chose the port of a removed node that still ran. | It skips those ports. |
| One `participant token create`, seconds after the first start, ended with `outcome_unknown` and `InterruptedException`. | The client aborts such a request by an interrupt when a probe gets no answer in 1.5 s, which `FailoverTest` reproduces. The message now says so. |
| `--base-port 0` chose ports that another cluster took at the same moment. | None |

## Resource faults, data loss and the released version

These ran on the distribution of b60cd61, with the same load but without TLS, approvals or an archive, and with heaps of 512 MiB. Site 1 had a second node for
re-replication and for the forced recovery and its following four rows. Volumes were tmpfs mounts, and libfaketime shifted the clocks of single node processes.
The host's load average reached 78. No transfer missed. All 200 balances matched the client's ledger after each run, except that 90 differed after the forced
recovery, which discarded acknowledged transfers by design. Those were not reconciled one by one.

| Procedure | Transfers | Slowest, ms | Result |
|---|---|---|---|
| One volume fills, and its node restarts | 10,762 | 673 | `disk_full` before and after the restart |
| A second fills, then both are enlarged | 10,538 | 43,271 | `capacity_exceeded` while reads continued; the client's retries completed |
| A volume fills at once | 6,454 | 1,410 | The node halted, and started once it had space. |
| One clock an hour ahead, then behind | 21,426 | 536 | `ClockWrong` fired. |
| Three clocks an hour ahead, then corrected; two runs | 38,993 | 650 | `LogTimeAhead` fired. |
| One site's links at 0.1 Mbit/s for 100 s | 25,257 | 2,862 | The site was isolated, and ready 5 s after the repair. |
| Re-replication after the default delay, return and rebalance | 131,188 | 1,346 | Ten replicas moved, one every 2 s. |
| A forced recovery that loses about 5 s on half of the shards | 11,855 | 33,027 | 297 missing debits explained the whole difference. |
| The audit fails | 1,045 | 352 | Three sites agreed. An earlier backup passed under `dev restore`. |
| A replica was set aside | 6,458 | 640 | `ReplicaSetAside` fired for ten replicas, until their directories were deleted. |
| `audit resolve` | 5,062 | 395 | One loss was retried, one booked alone and 295 together. The audit passed. |
| One node with a heap of 96, 40, then 512 MiB | 19,095 | 657 | It served with 96 MiB, and exited during startup with 40. |
| Upgrade from 0.2.0 (e83cf72), one site late | 7,610 | 9,275 | Level 3, and the deep audit passed. |
| Rollback by restore, with traffic stopped | 49 afterwards | 3,167 | 0.2.0 refused the new data and backup, and restored the old backup. |

| Finding | Change |
|---|---|
| After three clocks were corrected, `log_time_lead_seconds` stayed at 3,600 for 106 s under load. The documented rate predicts a decrease of 5.3 s. | None; a product fault. `ClusterClock.observeLogTime` may keep resetting its anchor from new entries. |
| The new `cluster status` threw a `NullPointerException` while one node ran 0.2.0, whose response lacks the unhealthy shards. | None; a product fault |
| One clock that was ahead raised 15 `SagaStuck` alerts, because `NodeMetrics` subtracts log time from the host's clock. | A product fault; the runbook warns of it. |
| With three wrong clocks, the two correct nodes report the error. | The runbook says to check every site. |
| After a forced recovery, `AuditMismatch` led to a procedure that stops traffic and restores a backup, which loses more. | It first checks whether the losses explain the difference. |
| `AuditMismatch` kept firing after the audit passed, until its node restarted. | The runbook has the restart. |
| `audit resolve --account` on an empty account booked nothing, with `insufficient_funds`. | The runbook has the deposit. |
| A node without heap logged `OutOfMemoryError`, not the line that the runbook named. | It names both. |
| The 429 of a full disk matched the runbook's row for a full heap. | It has its own row. |
| The link at 0.1 Mbit/s raised `NodeUnreachable`, not `LinkFull`. | The runbook says so. |
| After the rollback, the old cluster directory got `unauthorized`, and no step said how to list the lost transfers. | The steps name the new directory and `export`. |

## systemd and a second machine

Two virtual machines with 2 cores each ran five nodes of 08c8b28 with TLS, installed with the commands of `docs/installation.md`. Their init was not systemd, so systemd ran as
process 1 of a container with the unchanged unit; no reboot was tested. CPU steal was 10% on one machine and not recorded on the other. None of 218,299 transfers missed, and all balances matched.

| Procedure | Transfers | Slowest, ms |
|---|---|---|
| `systemctl restart` of two nodes, with a change to JSON logs | 9,838 | 853 |
| SIGKILL, and the restart by systemd | 5,366 | 752 |
| Add a node on the other machine, rebalance and remove it | 10,451 | 607 |
| Replace a dead node by one on the other machine | 7,866 | 613 |
| A kernel OOM kill through a memory cgroup, and the restart by systemd | 21,797 | 675 |
| `ReadWritePaths=` for a `file://` archive, on one node | 7,338 | 473 |

## The remaining procedures

These ran on one host with the load of the second table, on builds from 08c8b28 to 9f366c2. `rsync` used an SSH server on the loopback interface. No transfer missed.

| Procedure | Transfers | Slowest, ms | Result |
|---|---|---|---|
| Renew certificates and copy them with `rsync` | 3,528 | 856 | Every node loaded them. |
| A heap of 104 MiB for 1 M accounts | 51,531 | 1,504 | `HeapFull` fired. With 116 MiB only `StateFilling` did. |
| 102 MiB | | | `GcPausesHigh` fired. The load generator then ran out of memory; see below. |
| 92 MiB, 102 MiB, then 512 MiB | 48,266 | 3,906 | `OutOfMemoryError`; both alerts became pending, and ended with the larger heap. |
| A participant that reads its batches slowly | 36,444 | 629 | `MemoryBudgetFull` fired after its correction, and ended with that client. |
| Re-replication without disk space, then a larger volume; two runs | 90,828 | 2,104 | It continued by itself. |
| `audit resolve` of four missing credits and about 300 missing debits; two runs | 102,427 | 39,075 | The audit passed. The slowest transfer waited for the forced recovery. |
| One site's checkpoint has a total that is one unit too high | 29,985 | 1,204 | Only that site alerted and failed the audit, until it was rebuilt. |

| Finding | Change |
|---|---|
| A participant with a full share held 47% of the memory budget, and the alert needed 80%. No metric named the participant. | The threshold is 40%, and `participant_memory_bytes` exists. |
| A mismatch at one site raised no alert, because only the owner of the control shard audited. | Every site audits. The alert follows the latest audit, so it needs no restart. |
| Approval signatures, incident times and saga ages used the host's clock. | They use the majority's time. |
| `No room to re-replicate` reported a need of 153 kB beside 684 MB of free space. | It includes the reserve. |
| A closed Java client was never collected, which a generator with a new client every 2 s showed. | `close` drops its HTTP clients. |
| The console ended a takeover when its node lost the quorum, and showed a pause of several seconds as 0.6 s without a quorum. | The takeover stays open, and pauses are incidents. |

### Freeing full disks through the archive

Five volumes of 700 MiB had 346 MB of history each and refused every transfer. After `--archive-url` and `--local-history-hours 1`, the first space was freed 60 minutes later, and
transfers resumed by themselves. Of a load of 100/s that began two minutes before that, 3,821 transfers ended with `capacity_exceeded` and 40,128 completed. The balances and the deep audit were right.

### Full links

All links were limited at once, for about two minutes, under an open-loop load. The host's load average was between 20 and 160. `LinkFull` fired in the first three runs, but payments did
not continue as the runbook said. After each, an export had every acknowledged transfer and no key twice, and explained every balance.

| Load | Mbit/s | Result |
|---|---|---|
| 200/s with 1.9 kB of random metadata | 1 | All five nodes became `isolated` until the repair; 13,789 of 43,206 transfers failed. |
| 1,000/s of those, at one site at a time | 5 | Owners changed repeatedly, and the generator ran out of memory. |
| 1,000/s of those, at all sites | 4 | Almost no transfer completed until the repair; 114,715 of 246,028 failed. |
| 4,000/s without metadata | 2 | The links did not fill. |

This is a product fault. In the third run the admission share stayed infinite at backlogs of 4 to 7 s. The cause was not established; the controller ignores nodes that are not ready,
and soon none was. After the write window began to count sizes, that run was repeated twice: 83,094 of 219,100 transfers failed on a3b5f4f, and 103,529 of 240,234 on 49166c0.
