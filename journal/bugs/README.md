# Bugs

One file per bug: who found it, how it showed, its cause, its fix and its test. F marks a tester's find, K a fault that the journal had admitted, L a lead and T a weak check.
The manual lists [those that are open](../../docs/known-issues.md), and [leads](../leads.md) has the suspicions that nobody has run.

- [F1: A snapshot's history is dated at the replica's departure](F1-snapshot-misdates-segment.md)
- [F2: The commands corrupted non-ASCII keys without a UTF-8 locale](F2-cli-corrupts-non-ascii-keys.md)
- [F3: A restore forgot unexpired keys](F3-restore-forgets-unexpired-keys.md)
- [F4: A valid transfer overflows `held` and halts every replica](F4-held-amount-halts-shard.md)
- [F5: A paused site undoes later freezes](F5-paused-site-undoes-freeze.md)
- [F6: An update is applied after its 504, and undoes a freeze](F6-update-applied-after-its-504.md)
- [F7: A group commits after the freeze of its payer was acknowledged](F7-group-debits-frozen-account.md)
- [F8: Consecutive ranges omit records](F8-ranges-omit-records.md)
- [F9: The retry of a refund gets 404 at a lagging site](F9-refund-trusts-stale-replica.md)
- [F10: A cut-off neighbour node stalls event streams and group retries](F10-cut-off-neighbour-stalls-reads.md)
- [F11: `cancel` returned true for a chain that then paid](F11-cancelled-chain-pays.md)
- [F12: Restarted nodes adopt one slow clock](F12-restart-adopts-slow-clock.md)
- [F13: Colliding metadata keys broke events, exports and approvals](F13-colliding-metadata-keys.md)
- [F14: Colliding account limits stall a shard's workers](F14-colliding-account-limits.md)
- [F15: Unread responses exhausted a node](F15-unread-responses-exhaust-node.md)
- [F16: A revoked admin token ran a forced recovery](F16-revoked-token-forces-recovery.md)
- [F17: One hung disk blocks the recovery of four sites](F17-hung-disk-blocks-recovery.md)
- [F18: A key rotation missed the history in a former archive](F18-key-rotation-misses-former-archive.md)
- [F19: `archive reencrypt` rewrote foreign files](F19-reencrypt-rewrites-foreign-files.md)
- [F20: A backup that `restore` could not use was reported](F20-unusable-backup-is-reported.md)
- [F21: A lost history part of a base was not replaced](F21-lost-base-part-is-not-replaced.md)
- [F22: A replaced replica deletes the only copy of lost writes](F22-lost-writes-are-deleted.md)
- [F23: A credited transfer ends as expired after a forced recovery](F23-credited-transfer-is-compensated.md)
- [F24: A transfer is refunded twice after a forced recovery](F24-transfer-is-refunded-twice.md)
- [F25: The audit passes with unresolved losses](F25-audit-passes-with-losses.md)
- [F26: Commands exited with 0 although their output was lost](F26-exit-0-after-failed-output.md)
- [F27: An export to /dev/stdout erased the file behind it](F27-export-replaces-appended-file.md)
- [F28: A distant HTTPS endpoint was never asked](F28-distant-endpoint-never-asked.md)
- [F29: An accept reports the capture of a hold that is released](F29-accept-reports-capture-of-released-hold.md)
- [F30: An expired group names the wrong `failed_leg`](F30-expired-group-failed-leg.md)
- [F31: An idle shard answers as of its last entry](F31-idle-shard-reads-at-old-time.md)
- [F32: Each retried account creation adds an audit record](F32-retried-creation-in-audit-log.md)
- [F33: An empty node cannot join once the initial machines are gone](F33-empty-node-cannot-join.md)
- [F34: One foreign object stopped the backup](F34-foreign-object-stops-backup.md)
- [F35: A second change of the archive made history unreadable](F35-second-archive-change.md)
- [F36: `archive reencrypt` as root made an archive unreadable](F36-reencrypt-changes-file-owner.md)
- [F37: Uploads stopped although another site or archive worked](F37-uploads-stop-without-failover.md)
- [F38: The age of the backup reset at a restart](F38-backup-age-resets.md)
- [F39: A restore applied an outdated configuration](F39-restore-applies-old-configuration.md)
- [F40: Blank S3 credentials halted a node](F40-blank-credentials-halt-node.md)
- [F41: Snapshot copies and recoveries never end on a slow link](F41-copies-never-end-on-slow-links.md)
- [F42: A node with hung reads never answers](F42-hung-reads-never-answer.md)
- [F43: SIGTERM truncated the response of a batch](F43-sigterm-truncates-batch.md)
- [F44: `remove-node` hangs if another node of the site is dead](F44-remove-node-hangs.md)
- [F45: A damaged ahead-of-time cache crashed the node](F45-damaged-aot-cache.md)
- [F46: Nodes loaded a certificate chain that no peer could verify](F46-unverifiable-chain-is-loaded.md)
- [F47: `--authority retire` removed an operator's authority](F47-retire-removes-added-authority.md)
- [F48: An added node that restarts empty reports `caught_up`](F48-caught-up-with-empty-replicas.md)
- [F49: An upgrade from 0.1.0 with reboots and a site away blocks every shard](F49-upgrade-from-0.1.0-after-reboots.md)
- [F50: Three results depended on the process's environment](F50-commands-depend-on-environment.md)
- [F51: A node at a new address rejoined 28 s late](F51-peer-address-is-cached.md)
- [F52: The console stated falsehoods](F52-console-states-falsehoods.md)
- [F53: One bank's bulk payments get another bank's payments declined](F53-bulk-payments-decline-other-banks.md)
- [F54: The shipped HAProxy configuration aborted a slowed batch](F54-haproxy-aborts-slowed-batch.md)
- [F55: A batch of large groups gets another bank's transfers refused](F55-groups-starve-other-bank.md)
- [F56: Refunds of unknown ids get other banks and the operator refused](F56-unknown-refunds-refuse-others.md)
- [F57: Batches of invalid lines stall the API thread](F57-invalid-lines-stall-api-thread.md)
- [F58: One bank's idle connections exclude every other client](F58-idle-connections-exclude-clients.md)
- [F59: An owner whose reads fail keeps its shard](F59-owner-with-failing-reads.md)
- [F60: An owner with slow syncs refuses the other sites' transfers](F60-owner-with-slow-syncs.md)
- [F61: Re-replication gets a bank's new accounts refused at every site](F61-rereplication-causes-refusals.md)
- [F62: A returning owner answers 503 for a healthy shard](F62-returning-owner-reports-blocked-shard.md)
- [F63: A batch's refund stalls for 30 s after a power loss](F63-batch-refund-repeats-old-generation.md)
- [F64: A batch of multi-account reads does not finish](F64-batch-of-cuts-never-finishes.md)
- [F65: The Java client duplicated its batches on a slow uplink](F65-client-duplicates-batches-on-slow-uplink.md)
- [F66: An endpoint that answers in one-byte chunks delays other banks' approvals](F66-endpoint-delays-other-approvals.md)
- [F67: The example endpoint dropped a verdict after a 502](F67-example-endpoint-drops-verdict.md)
- [F68: The Java client tried only the first address of a host name](F68-client-tries-only-first-address.md)
- [F69: A running copy of a node makes its site lose shards](F69-cloned-node-displaces-original.md)
- [F70: The retry of a lost group pays a leg twice](F70-retried-group-pays-a-leg-twice.md)
- [F71: An export page that is queued across a snapshot installation halts the node](F71-queued-read-outlives-snapshot.md)
- [F72: Concurrent key searches stopped a node](F72-key-searches-exhaust-heap.md)
- [F73: A temporary read error at the start deleted intact data](F73-read-error-deletes-intact-data.md)
- [F74: A reconciliation waits for the archive](F74-reconciliation-needs-the-archive.md)
- [F75: The retry of a captured hold is decided again](F75-retried-hold-is-decided-again.md)
- [F76: `export --participant ""` wrote every bank's data](F76-empty-participant-exports-all-banks.md)
- [F77: A declined transfer reveals `payee_participant`](F77-declined-transfer-names-payee-bank.md)
- [F78: The example endpoint dropped the path of `--url`](F78-example-endpoint-drops-url-path.md)
- [F79: A declined retry binds the key of a missing debit](F79-declined-retry-binds-the-key.md)
- [F80: The nodes dropped history whose archived index was damaged](F80-damaged-index-is-released.md)
- [F81: `restore --time` selected a former cluster](F81-time-selects-former-cluster.md)
- [F82: Refunds of recent transfers need the archive after a generation](F82-recent-refunds-need-the-archive.md)
- [F83: A repeated `remove-node` exits before the copy has finished](F83-repeated-remove-node-exits-early.md)
- [F84: A forced recovery discards the writes of a survivor with a slow disk](F84-forced-recovery-omits-slow-disk.md)
- [F85: After a forced recovery, one unavailable shard delays other holds and freezes](F85-unreconciled-peer-delays-timers.md)
- [F86: A committed group is aborted after a forced recovery](F86-committed-group-is-aborted.md)
- [F87: A replica that is fenced during its removal is deleted](F87-fenced-replica-is-deleted.md)
- [F88: A forced recovery that had no effect loses writes later](F88-forced-recovery-stays-armed.md)
- [F93: A late retry of a lost group pays its surviving legs again](F93-late-retry-pays-surviving-legs.md)
- [F94: A deletion on one shard disables the check of an event cursor](F94-deletion-disables-cursor-check.md)
- [F98: HAProxy repeats an abandoned unfreeze, which undoes a later freeze](F98-haproxy-repeats-abandoned-update.md)
- [F105: `archive reencrypt` failed on pins of root and on foreign files](F105-reencrypt-fails-on-pins-and-foreign-files.md)
- [F106: `backup` refused a new volume](F106-backup-refuses-new-volume.md)
- [F107: One unreadable object could stop the failover of uploads](F107-unreadable-object-stops-upload-failover.md)
- [F108: A hung retired archive hid the copy of its history](F108-hung-retired-archive-hides-copy.md)
- [F112: Beside a flood, a quarter of the capacity stays idle](F112-flood-leaves-capacity-idle.md)
- [F113: A takeover gets a steady large bank refused](F113-takeover-limits-large-bank.md)
- [F116: A lead of log time was not shared between nodes](F116-log-time-lead-is-not-shared.md)
- [F117: A reconciliation misses losses if the shards' log times differ](F117-reconciliation-trusts-log-times.md)
- [F118: A full backup could not be restored after its archive was retired](F118-full-backup-needs-retired-archive.md)
- [F119: A segment with a damaged key id was never uploaded again](F119-damaged-key-id-stops-releases.md)
- [F120: A self-contained full backup was refused without the key file](F120-self-contained-backup-needs-key.md)
- [F121: `remove-node` could not remove the dead destination of a waiting move](F121-remove-node-refuses-dead-destination.md)
- [F125: A viewer's reads get an admin's read refused](F125-viewer-delays-admin-reads.md)
- [F126: One bank's timeouts keep the others from a healthy replica](F126-timeouts-renew-shared-backoff.md)
- [F129: One clock that is being slewed puts log time ahead](F129-slewed-clock-moves-log-time.md)
- [F130: An undelivered change overrode the retention of a restore](F130-undelivered-retention-overrides-restore.md)
- [F131: The pins of root could block the deletion of expired history](F131-pins-of-root-block-deletion.md)
- [F132: A lost index of a parent kept all history on a late node](F132-lost-parent-index-keeps-history-on-late-node.md)
- [F133: A damaged copy of a catalog was not replaced](F133-damaged-catalog-copy-blocks-key-rotation.md)
- [F134: A stop during the write of the feature level on a full volume was fatal](F134-stop-on-full-volume-is-fatal.md)
- [F136: A group that is retried during `audit resolve` reports a paid leg as compensated](F136-retry-during-booking-compensates-paid-leg.md)
- [F141: A second forced recovery commits an undecided retry of a group](F141-adopted-leg-commits-retry.md)
- [F142: An aborted group is committed after a forced recovery](F142-aborted-group-is-committed.md)
- [F143: A reset of the channels discards the abort request of a freeze or suspension](F143-reset-discards-abort-request.md)
- [F146: `force-recovery` reports success for a request that lapses](F146-force-recovery-reports-a-lapsed-request.md)
- [F147: `force-recovery` omits its report if it loses its own token](F147-lost-token-hides-the-report-of-lost-controls.md)
- [F148: A group's key expires before the group has ended](F148-group-key-expires-before-the-group-ends.md)
- [F149: A retry during a reconciliation pays a declined leg, or reports a paid leg as compensated](F149-retry-during-reconciliation.md)
- [F150: The retry of a partly paid group commits after its deadline](F150-retry-commits-after-its-deadline.md)
- [F151: A forced recovery omits the replica that the source of a move retains](F151-forced-recovery-omits-source-of-move.md)
- [F152: A redirected move deletes the site's only replica](F152-redirected-move-deletes-source.md)
- [F153: A node that was replaced and has rebooted does not count as a lost disk](F153-rebooted-replaced-node-counts-as-current.md)
- [F154: `move-shard` and `rebalance` wait for a dead destination for ever](F154-move-commands-wait-for-dead-destination.md)
- [F156: One bank's flood of reads gets another bank's freezes refused](F156-read-flood-refuses-freezes.md)
- [F166: SIGTERM dropped a request that waited for more than 30 s](F166-sigterm-drops-waiting-request.md)
- [F167: A damaged segment that was replaced blocked the key rotation](F167-replaced-segment-blocks-key-rotation.md)
- [F180: Two concurrent cancellations started a fallback](F180-concurrent-cancel-starts-fallback.md)
- [F181: A TLS handshake failure after the request counted as "not sent"](F181-handshake-failure-counts-as-unsent.md)
- [F182: A query that was not percent-encoded UTF-8 named another key](F182-query-is-not-decoded-as-utf8.md)
- [F183: A long blank line of a batch got an index](F183-long-blank-line-gets-index.md)
- [F184: Valid RFC 3339 times were refused](F184-valid-times-are-refused.md)
- [F185: A response header above 8 KiB expired the payment](F185-large-response-header-expires-payment.md)
- [F186: The command line refused some values and dropped repeated metadata](F186-command-line-misreads-values.md)
- [F187: The example endpoint gave up a late verdict after two seconds](F187-example-endpoint-gives-up-verdict.md)
- [F188: The HAProxy configuration refused a read of 1,000 long ids](F188-haproxy-refuses-long-id-list.md)
- [F191: A node within its state limit runs out of heap when it installs a snapshot](F191-snapshot-exhausts-heap.md)
- [F192: A replica copies history pages of an abandoned generation](F192-history-of-abandoned-generation-is-copied.md)
- [F193: A range inside `history_days` is reported as truncated on an idle, archived shard](F193-false-truncation-on-archived-shard.md)
- [F194: After a failover, a reused key gets 504 instead of 422](F194-failover-hides-reused-key.md)
- [F200: An unreadable backup object got no new base](F200-unreadable-log-object-gets-no-base.md)
- [F201: An upload that outlasted a key rotation kept the old key](F201-late-upload-keeps-removed-key.md)
- [F202: An unreadable segment was not uploaded again](F202-unreadable-segment-stops-releases.md)
- [F203: A node with an old key overwrote the copy of a catalog](F203-old-key-overwrites-catalog-copy.md)
- [F204: A full backup could precede the reconciliation](F204-full-backup-before-reconciliation.md)
- [F205: `restore` pinned history in an empty mount point](F205-pin-in-empty-mount-point.md)
- [F206: An outage counted as a loss after an archive was retired](F206-outage-counted-as-loss.md)
- [F210: `force-recovery` empties a shard whose move was not reverted](F210-forced-recovery-overtakes-revert.md)
- [F211: The move commands misreport dead nodes](F211-move-commands-misreport-dead-nodes.md)
- [F214: After a forced recovery, a leg with a closed payee ends as `group_failed`](F214-refused-leg-has-no-reason.md)
- [F215: A restarted leg debits an account that was frozen before the commit](F215-restarted-leg-bypasses-freeze.md)
- [F216: In a mixed cluster, an upgraded owner expires a credited payment after a forced recovery](F216-upgraded-owner-misreads-forced-generation.md)
- [F220: Delayed samples made log time late for as long as one clock was slow](F220-delayed-samples-lower-log-time.md)
- [F221: After a reboot, two fast clocks move a log time that is already ahead](F221-fast-clocks-after-reboot-with-a-lead.md)
- [F222: A partly captured hold showed the fee of its full amount](F222-crediting-hold-shows-full-fee.md)
- [F238: A returning node fences a newer forced generation](F238-forced-generation-below-a-missed-one.md)
- [F239: A forced generation can be lower than a missed one while terms are ahead of the clock](F239-forced-generation-while-terms-are-ahead.md)
- [F241: A node that returns after a forced recovery blocks every shard](F241-returning-node-spreads-abandoned-incarnations.md)
- [F242: A node that joins a forced generation can make a healthy replica recover again](F242-joining-node-supersedes-an-unforced-voter.md)
- [F244: A node that returns after a forced recovery reverts later changes of the cluster map](F244-absent-node-reverts-cluster-map.md)
- [F245: A lost cluster map prevails if the lost generation's clocks were ahead](F245-lost-map-with-clocks-ahead.md)
- [F247: `cluster` commands exit with 1 after they have changed the cluster](F247-cluster-commands-exit-1-after-a-change.md)
- [F248: A restore from a copy of the archive omits history that the copy has](F248-restore-omits-history-of-a-copy.md)
- [F250: A resumed node applies an abandoned cluster command](F250-paused-node-undoes-drain.md)
- [F251: A positional key that starts with -V or -h exits with 0](F251-positional-key-prints-version.md)
- [F252: The gateway admits a freeze as a new write](F252-gateway-admits-freeze-as-new-write.md)
- [F255: After a forced recovery, a key rotation could skip a live segment](F255-live-segment-taken-for-discarded.md)
- [F256: An event stream stayed open for over 5 s without a shard](F256-stream-outlasts-shard-timeout.md)
- [F257: Reads got 424 just after a segment expired](F257-expired-object-deleted-under-readers.md)
- [F258: `restore --time` failed on a log object that it did not need](F258-restore-by-time-needs-late-log-object.md)
- [F260: A returning node's lost map removes the recovered replicas](F260-lost-map-removes-recovered-replicas.md)
- [F261: A lost map is adopted if it arrives before the recovered map is committed](F261-lost-map-before-the-recovered-commit.md)
- [F262: One bank's archived cursors delay the other banks' event streams](F262-archived-cursor-blocks-other-streams.md)
- [F263: Nodes whose registration a forced recovery lost serve a second ledger](F263-lost-nodes-serve-the-abandoned-generation.md)
- [F264: A snapshot that is damaged after its verification stops the node](F264-damaged-snapshot-stops-node.md)
- [F280: A bucket with Object Lock refused every upload](F280-object-lock-refuses-uploads.md)
- [F281: The host's language and empty variables changed the behavior](F281-host-language-and-empty-variables.md)
- [F282: A batch that was a JSON array paid only its last element](F282-json-array-pays-its-last-element.md)
- [F283: The console understated outages, and missed a key that starts with a number](F283-console-understates-outages.md)
- [F350: A repeated forced recovery reports too late a time for the lost controls](F350-repeated-recovery-reports-a-late-loss-start.md)
- [F351: A node halts when its WAL deletes a file](F351-wal-reopens-deleted-file.md)
- [F380: A consumer with the nodes of one site did not notice that its node hung](F380-consumer-of-one-site-ignores-hung-node.md)
- [F490: The read of a refunded transfer waited for unrelated credits](F490-refunded-amount-waits-for-unrelated-credits.md)
- [F491: A group waited for the earlier credits of its payers](F491-group-waits-for-credits-of-its-payers.md)
- [F492: A 409 waits for all credits of its shard](F492-conflict-waits-for-all-credits.md)
- [F500: An exposure showed some legs of a group](F500-exposure-shows-part-of-a-group.md)
- [F501: A batch of large payouts stalled all payments](F501-batch-of-payouts-stalls-the-cluster.md)
- [F530: Some account creations get no result for 90 s](F530-account-creations-get-no-result.md)
- [F531: The JDK's client misreads a large response after an upgrade to HTTP/2](F531-jdk-client-misreads-an-upgraded-response.md)
- [F532: `scheme` with ISO 20022 collapses with 1,000 banks](F532-iso20022-workload-collapses.md)
- [F533: An update that waits for a takeover is overtaken, and gets 503 at another site](F533-takeover-lets-an-update-be-overtaken.md)
- [F540: An overloaded bank keeps a small share beside a heavier steady one](F540-overloaded-bank-keeps-small-share.md)
- [F600: The owner took a channel header for a grant](F600-channel-header-taken-for-a-grant.md)
- [F620: The operator's retry by `payer_alias` could pay again](F620-operator-retry-by-payer-alias-pays-again.md)
- [F621: The repetition of a settled pacs.008 was rejected after its debtor's IBAN was created again](F621-paid-retry-is-rejected-after-alias-recreation.md)
- [F622: A repeated pacs.004 could return its amount twice](F622-repeated-return-pays-twice.md)
- [F623: A recall could return what a refund under 0.1.0 had returned](F623-recall-ignores-dropped-refund-total.md)
- [F624: A repeated camt.029 rejects a later recall](F624-repeated-rejection-ends-later-recall.md)
- [F625: A pacs.002 decided a payment although its `OrgnlTxId` named another](F625-verdict-ignores-contradicting-txid.md)
- [F640: The updates of a large batch expire in an overload](F640-updates-of-a-large-batch-expire.md)
- [F660: Admission misses bounds that the controller of 0.4.0 met](F660-overload-bounds-of-0.4.0.md)
- [F680: A longer key period made old ISO 20022 messages valid again](F680-longer-key-period-revives-messages.md)
- [F681: Raising a key period below 24 hours makes expired messages valid again](F681-raised-short-key-period-revives-messages.md)
- [F700: Nodes crash when their cache was made on another processor](F700-cache-has-code-of-another-processor.md)
- [F701: Abandoned payments start minutes later](F701-abandoned-payments-start-minutes-later.md)
- [F720: The close of a lost window has no audit record](F720-close-of-a-lost-window-not-audited.md)
- [F721: A drain during a handover gets a final error](F721-drain-refused-during-a-handover.md)
- [F722: Two tests can time out on two cores](F722-two-tests-time-out-on-two-cores.md)
- [F730: A pacs.004 was rejected because another had just accepted the recall](F730-return-rejected-after-a-competing-accept.md)
- [F780: A repeated pacs.004 returned its amount twice after a forced recovery](F780-repeated-return-after-forced-recovery.md)
- [F781: A resumed event stream is over 9 s late on a saturated host](F781-late-events-on-a-saturated-host.md)
- [F782: Payments expired in large numbers when a site was paused during a cold start](F782-payments-expire-after-an-early-pause.md)
- [K1: Violations that nobody read](K1-unread-violations.md)
- [K2: A keyed restriction at a full disk share is applied twice](K2-restriction-without-key.md)
- [K3: An update that is delayed before a node reads it overwrites a later freeze](K3-delayed-update-overwrites-freeze.md)
- [K4: The last acknowledged entries are truncated without a report](K4-last-entries-are-truncated.md)
- [K5: What a forced recovery loses without a repair](K5-losses-of-a-forced-recovery.md)
- [K6: A confirmed read has no `refunded_amount`](K6-refunded-amount-null-in-confirmed-read.md)
- [K7: Reverse proxies hid truncated responses](K7-proxies-hide-truncated-responses.md)
- [K8: Two recalls can count a saga twice](K8-false-quota-denial.md)
- [K9: A group's held leg credits a suspended bank](K9-group-credits-suspended-bank.md)
- [K10: Identifiers repeat if log time was ahead in the lost entries](K10-lost-identifiers-with-wrong-clocks.md)
- [K11: A cut-off node accepts a revoked token on its local routes](K11-revoked-token-at-cut-off-node.md)
- [K12: Sessions under a retired authority lasted until a restart](K12-retired-authority-keeps-connections.md)
- [K13: A cluster and its restored copy can both accept payments](K13-source-runs-after-restore.md)
- [K14: Shards move to replicas that are still replaying](K14-handover-to-replaying-replica.md)
- [K15: Throughput collapses when all links suddenly fill](K15-collapse-on-full-links.md)
- [K16: A reboot during a move blocks the shard while one site is away](K16-reboot-during-a-move.md)
- [K17: A snapshot that is older than the start of the log](K17-snapshot-older-than-the-log.md)
- [K18: A node halted when another process took its volume's last byte](K18-last-byte-halts-node.md)
- [K19: A reboot blocks a shard while two sites are away](K19-reboots-without-two-sites.md)
- [K20: One fault fails requests elsewhere on machines with CPU steal](K20-one-fault-fails-requests-on-starved-hosts.md)
- [K21: A flood gets a steady load near the capacity refused](K21-flood-refuses-large-banks.md)
- [K22: A flood that fills the links delays everybody](K22-flood-fills-links.md)
- [K23: A node that lacks CPU time keeps its shards](K23-starved-node-keeps-shards.md)
- [K24: One nearly full disk refuses transfers](K24-one-full-disk-refuses-transfers.md)
- [K25: With default settings, floods take account ids, heap and disk from other banks](K25-floods-take-ids-heap-and-disk.md)
- [K26: A flood of lists delays other banks, and a flood of connections evicts valid clients](K26-list-floods-and-anonymous-connections.md)
- [K27: A decision gets 429 if its site has not applied the hold](K27-decision-refused-in-overload.md)
- [K28: A long queue of archived reads is reported as an unavailable archive](K28-archive-queue-reported-as-outage.md)
- [K29: Owners change without a fault when the cores are too few](K29-owners-change-without-a-fault.md)
- [K30: The upgrade from 0.2.0 needs a full stop](K30-upgrade-from-0.2.0-needs-a-stop.md)
- [L4: A node whose data directory was deleted stays ready](L4-deleted-data-directory.md)
- [L11: A minority site forwards a transfer after 3 s](L11-minority-forwards-write.md)
- [T1: bench reports a 424 as a wrong answer, and skips old sagas](T1-bench-misjudges-archived-sagas.md)
- [T2: Weakened and deleted tests of admission and re-replication](T2-weakened-admission-tests.md)
- [T3: The simulator accepts an unavailable archive without an outage](T3-simulator-accepts-unavailable-archive.md)
- [T3: The relaxed freeze rule, and no check of retention](T3-relaxed-and-missing-checks.md)
- [T4: Tests that CI skips](T4-tests-that-ci-skips.md)
- [T5: Tests that failed only sometimes](T5-unstable-tests.md)
- [T6: Unexplained results of benchmarks and commands](T6-unexplained-benchmark-results.md)
- [F760: An overload with ISO 20022 finishes half of the capacity](F760-overload-halves-iso20022-goodput.md)
- [F770: Payments nearly stop once the endpoints' connections run out](F770-endpoint-connections-run-out.md)
- [F570: `verify` reports declines for an offline bank as violations of P7](F570-verify-reports-offline-declines.md)
- [F670: A viewer's alias lookup gets 403 on its route](F670-viewer-cannot-look-up-an-alias.md)
- [F671: `bench --workload instant` fails every run](F671-instant-expects-recall-notices.md)
- [F801: A new bank's event stream ends the node](F801-recovered-participant-id-indexes-bit-set.md)
- [F802: One ISO 20022 notice halts each owner in turn](F802-long-message-id-halts-owners.md)
- [F803: One offline bank's notices fill the heap](F803-offline-bank-fills-heap.md)
- [F804: Refused messages with long XML names end a node](F804-long-xml-names-exhaust-heap.md)
- [F805: Another bank's refused request let a transaction id pay twice](F805-forbidden-request-lets-id-pay-twice.md)
- [F806: A repeated pacs.004 paid twice after its `TxId` was reused](F806-return-pays-twice-after-txid-reuse.md)
- [F807: An old pacs.002 approved a new payment](F807-old-verdict-approves-new-payment.md)
- [F808: An invalid pacs.008 got the ACSC of another payment](F808-invalid-payment-gets-acsc-of-another.md)
- [F809: A second payment with a used TxId got ACSC](F809-reused-txid-gets-acsc.md)
- [F810: A pacs.008 that got RJCT paid when a copy arrived](F810-rejected-payment-pays-when-repeated.md)
- [F811: A rejected pacs.004 paid later](F811-rejected-return-pays-later.md)
- [F812: A CdtrAgt without a BIC paid a third bank's customer](F812-creditor-agent-without-bic.md)
- [F813: A bank that had registered another's IBAN got its payments](F813-foreign-bank-receives-iban-payment.md)
- [F814: A pacs.028 got `ACSC` for a rejected recall](F814-status-of-recall-is-that-of-payment.md)
- [F815: A repeated camt.029 rejected a later recall](F815-rejection-without-effect-ends-later-recall.md)
- [F816: An ISO 20022 bank could not answer a JSON payment by its `TxId`](F816-json-payment-is-unknown-by-delivered-txid.md)
- [F817: A leg was credited without its bank's new approval](F817-leg-skips-new-credit-approval.md)
- [F818: A multi-account read showed balances that the account never had](F818-multi-account-read-shows-foreign-balance.md)
- [F819: `If-Match` was ignored on aliases and caps](F819-if-match-is-ignored.md)
- [F820: A cap declined a payment within its headroom](F820-cap-declines-within-headroom.md)
- [F821: A pending refund shrank or refused a recall](F821-pending-refund-shrinks-recall.md)
- [F822: A transfer that expired near its deadline did not use its id](F822-expired-transfer-leaves-id-unused.md)
- [F823: The retry of a declined duplicate lost its original when the payer's alias changed](F823-retry-of-duplicate-after-alias-change.md)
- [F824: A change from pull to push discards undelivered outcomes](F824-delivery-change-loses-outcomes.md)
- [F825: A PDNG never got its outcome](F825-repetition-gets-no-outcome.md)
- [F826: One 400 of an endpoint loses a recall's notice](F826-recall-notice-dropped-after-400.md)
- [F827: A camt.053 omitted 13 currencies](F827-statement-omits-currencies.md)
- [F828: An exposure wrapped around at 2^63](F828-exposure-wraps-around.md)
- [F829: Two banks could register one e-mail address](F829-email-spellings-are-separate-aliases.md)
- [F830: A statement replaced a link, a pipe or a directory](F830-statement-replaces-any-path.md)
- [F831: A stale XML declaration corrupts names](F831-stale-xml-declaration-corrupts-names.md)
- [F832: A generation with large settings ends the nodes](F832-generation-with-large-settings-exhausts-heap.md)
- [F833: A restarted node copies the settings for each shard](F833-restart-copies-settings-per-shard.md)
- [F834: A duplicate that got RJCT AM05 paid later](F834-rejected-duplicate-pays-later.md)
- [F835: Two equal returns without `RtrId` both got `ACSC`, and one was paid](F835-equal-returns-without-id-pay-once.md)
- [F836: A paid return got `RJCT` after retention had deleted its payment](F836-return-is-rejected-after-deletion-of-payment.md)
- [F841: A backup's cut lacked the payee of a completed transfer](F841-cut-lacks-payee-of-completed-transfer.md)
- [F842: A node that was rolled back with its witnesses never caught up](F842-rolled-back-node-never-catches-up.md)
- [F843: A recall returned a refunded payment again](F843-recall-returns-refunded-payment.md)
- [F844: A lost claim let a transaction id pay twice](F844-lost-claim-lets-id-pay-twice.md)
- [F845: A retry after its deadline did not restore a lost claim](F845-late-retry-restores-no-claim.md)
- [F846: The retry of a missing debit paid twice once its payer's alias had moved](F846-missing-debit-after-alias-move.md)
- [F847: Positions ignored booked losses](F847-positions-ignore-booked-losses.md)
- [F848: The ids of lost windows were used again without a mark](F848-lost-window-ids-are-reused.md)
- [F849: After a forced recovery, one unavailable shard or archive stopped all writes](F849-recovery-blocks-all-writes.md)
- [F850: New payments from a moved alias read the archive](F850-moved-alias-reads-archive.md)
- [F851: A pacs.004 without `RtrId` paid twice after its payment was repaired](F851-return-pays-twice-after-repaired-debit.md)
- [F852: Credited payments and paid returns got RJCT after a forced recovery](F852-credited-payment-gets-rjct.md)
- [F853: A repaired payment was unknown by the `ClrSysRef` of the platform's own camt.056](F853-repaired-payment-is-unknown-by-credit-id.md)
- [F861: An overload admits payments that then expire](F861-overload-expires-admitted-payments.md)
- [F862: A pulling bank never recovers from one pause](F862-pulling-bank-never-recovers.md)
- [F863 and F946: After an outage, new payments expire behind the `cancel` notices](F863-requests-wait-behind-notices.md)
- [F864: One bank's lookups by key fail the payments of others](F864-lookup-flood-fails-other-banks.md)
- [F865: An overload answers started payments with transaction ids with 504](F865-refused-claim-gives-504.md)
- [F866: One bank's closures fail another's payments by alias](F866-closures-fail-alias-payments.md)
- [F868: A site that dies during an alias's move fails payments at other sites](F868-abandoned-move-fails-payments.md)
- [F869: The shipped HAProxy configuration aborts the requests of a slow node](F869-haproxy-aborts-requests-of-slow-node.md)
- [F870: A transfer to a shard that has long been unavailable is admitted](F870-idle-channel-admits-transfer.md)
- [F871: One batch opened 250 recalls of a payment](F871-recalls-exceed-limit.md)
- [F881: The example endpoint exits on a `completed` notice](F881-example-endpoint-exits-on-completed.md)
- [F882: The Java client never finished a large message on a slow uplink](F882-client-repeats-large-message.md)
- [F883: A pacs.002 that named its payment by `MsgId` was refused](F883-verdict-by-message-id-is-refused.md)
- [F884: The runbook's command removed the alias quota](F884-quota-command-removes-omitted-quota.md)
- [F885: Deletions revealed aliases without the lookup limit](F885-deletion-bypasses-lookup-limit.md)
- [F886: A reference forged a line of `messages`](F886-reference-forges-output-line.md)
- [F887: Valid IBANs of 11 countries were refused](F887-registered-iban-formats-are-refused.md)
- [F888: A camt.056 carried codes outside its ISO code set](F888-reason-is-outside-code-set.md)
- [F889: A camt.053 changed under the same MsgId](F889-statement-changes-under-its-message-id.md)
- [F890: A fee was accepted for an unknown currency](F890-fee-in-unknown-currency.md)
- [F891: `messages` exited with 1 after it had approved a payment](F891-messages-exits-with-1.md)
- [F892: The console hid a bank's outage](F892-console-hides-failing-banks.md)
- [F893: Four misleading displays of the console](F893-console-misleads.md)
- [F894: Three faults raised no alert, or only a minor one](F894-missing-alerts.md)
- [F895: A window could be paid out twice, and a suspended bank could create recalls and aliases](F895-repeated-settlement-pays-again.md)
- [F896: `bench` printed 571 MB for 500 rates](F896-bench-prints-tables-repeatedly.md)
- [F897: Control characters make a post of 1.9 MB](F897-post-exceeds-one-mebibyte.md)
- [F901: A hold within one bank counted in its exposure](F901-hold-within-one-bank-counts-in-exposure.md)
- [F902: One bank's multi-account reads stalled the workers](F902-multi-account-reads-stall-workers.md)
- [F903: One bank's reads of its positions stalled the shards beside another's groups](F903-position-reads-stall-beside-groups.md)
- [F904: An event stream with a future `from` delivers earlier transfers](F904-future-from-delivers-earlier-events.md)
- [F911: A node without a quorum answered `RJCT` for a paid return](F911-stale-bic-rejects-paid-return.md)
- [F912: A client's payments blocked its own verdicts](F912-payments-block-own-verdicts.md)
- [F913: A message acted on a payment that all its references but `TxId` contradicted](F913-contradicting-references-are-ignored.md)
- [F914: A proxy's error in XML counted as a status report](F914-proxy-error-counts-as-report.md)
- [F915: A completed payment got `AG09` if its sender's `MsgId` had the form of a transfer id](F915-own-message-id-hides-payment.md)
- [F916: Consecutive exports of settlements omitted records](F916-settlement-exports-omit-records.md)
- [F917: 100 partial returns of one payment ended with an unknown outcome](F917-partial-returns-time-out.md)
- [F918: A signed-off bank cannot pay between its own accounts](F918-sign-off-declines-own-payment.md)
- [F921: A new payment to an alias took the payee of a lost debit](F921-new-payment-takes-payee-of-lost-debit.md)
- [F922: The lookup of a credited payment got the final 404](F922-lookup-of-missing-debit-gets-404.md)
- [F923: A lead of log time refuses payments before their deadline](F923-log-lead-refuses-deadlines.md)
- [F924: The first settlement of a shard took 16 MiB of each replica's disk](F924-first-settlement-maps-16-mib.md)
- [F936: A paid pacs.008 got RJCT AM05 when repeated with another timeout_ms](F936-repetition-with-other-timeout.md)
- [F937: A replica returned a replaced claim after installing a snapshot](F937-replaced-claim-after-snapshot.md)
- [F951: A replica without a quorum attested payees](F951-replica-without-quorum-attests-payees.md)
- [F966: Changes of many aliases invalidate the attestations of others](F966-alias-changes-invalidate-other-aliases.md)
- [F976: A few refused notices throttled all others](F976-refused-notices-throttle-backlog.md)
- [F977, F978, F980, F981: Gaps of the conditional updates](F977-gaps-of-conditional-updates.md)
- [F979: Refused messages with long namespaces still ended a node](F979-cached-namespaces-exhaust-heap.md)
- [T15: Two simulator seeds had failed without a fix on record](T15-two-failed-seeds.md)
- [F984: A paid pacs.008 got a notice with `RJCT`](F984-paid-pacs008-gets-rjct-notice.md)
- [F985: A pacs.028 reported the outcome of another message](F985-pacs028-reports-another-message.md)
- [F986: A pacs.008 got the `ACSC` of a JSON transfer](F986-pacs008-gets-acsc-of-json-transfer.md)
- [F987: A rejected pacs.004 paid when it had one more reference](F987-rejected-return-pays-with-another-reference.md)
- [F988: `DT01` and `FF01` did not bind the copies of a message](F988-unstored-rejection-changes-to-acsc.md)
- [F989: A return that level 5 had paid got `AM05` after the finalization](F989-paid-return-is-rejected-after-upgrade.md)
- [F990: A pacs.008 paid after a notice with `RJCT AB03`](F990-expired-pacs008-pays-after-rjct-notice.md)
- [F991: A payment of a bank without a BIC could not be answered by its `TxId`](F991-payment-of-bank-without-bic-is-unknown-by-txid.md)
- [F992: A leg or refund within one bank counted in its exposure](F992-leg-within-one-bank-counts-in-exposure.md)
- [F993: A multi-account read counts the legs of a group ahead of other entries](F993-multi-account-read-counts-legs-ahead.md)
- [F994: A capped payment was admitted and expired during a reconciliation](F994-capped-payment-expires-after-recovery.md)
- [F995: A cap declines the spending of a credit whose reply is delayed](F995-cap-overlooks-credit-without-reply.md)
- [F996: A restore verified a cut whose payees were reopened after it](F996-restore-verifies-cut-with-closed-payee.md)
- [F997: A cap that wrapped around on 0.5.0 stays wrong after the upgrade](F997-wrapped-cap-survives-upgrade.md)
- [F1001: A keyed alias change applied twice, and payments reached the wrong account](F1001-alias-retry-applies-under-another-form.md)
- [F1002: The retry of a payment got 422 at a node of 0.5.0](F1002-alias-payment-retry-gets-422-at-old-node.md)
- [F1003: A bank at its alias quota tested aliases without the lookup limit](F1003-creation-at-quota-bypasses-lookup-limit.md)
- [F1004: The retry of a keyed `participant quotas` exits with 1](F1004-keyed-quota-command-retry-is-refused.md)
- [F1005: An e-mail alias with an expanding domain label got 500](F1005-expanding-email-label-gets-500.md)
- [F1020, F1021, F1022, F1023: More gaps of the conditional updates](F1020-more-gaps-of-conditional-updates.md)
- [T11, T13, T14: Gaps of the suite](T11-T14-gaps-of-the-suite.md)
- [F1010: A pacs.004 that got `DT01` paid when it had one more reference](F1010-return-paid-after-dt01.md)
- [F1011: A pacs.028 got `RJCT` for a corrected return or recall](F1011-pacs028-rejects-corrected-transaction.md)
- [F1012: A pacs.028 got `RJCT` for a paid return if two ids collided](F1012-pacs028-rejects-return-with-colliding-ids.md)
- [F1013: A pacs.028 gets `ACSC` for a pacs.008 with an invalid account](F1013-pacs028-confirms-rejected-pacs008.md)
- [F1014: A new camt.056 got the outcome of an earlier recall](F1014-recall-id-equals-assignment-id.md)
