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
| One `participant token create`, seconds after the first start, ended with `outcome_unknown` and `InterruptedException`. | None. The client aborted the exchange, probably because the overloaded host delayed the node. |
| `--base-port 0` chose ports that another cluster took at the same moment. | None |

## Not rehearsed

A full disk, a wrong clock, a full link, a lack of memory, a replica that was set aside, a failing audit, `audit resolve` with real losses, re-replication after ten minutes,
the upgrade from a released version and its rollback, and the steps that need systemd or a second machine.
