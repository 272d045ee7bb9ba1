# Checks of backpressure, stragglers and restarts

Black-box checks of 551a8561 against the promises about [overload](../docs/internals/admission.md), slow nodes and restarts. They found no lost write, wrong answer or halt, and one bug,
[F640](bugs/F640-updates-of-a-large-batch-expire.md).

## Method

Each run had five sites of two nodes, TLS, WAN delays, 20 shards (60 for hot accounts), 1 GiB of heap (3.4 for the throttled freezes) and no ahead-of-time cache. The nodes shared 8 to 12 cores of a host whose load average was up to 350, so the latencies
are no measurements. The recorder was a throwaway Node.js program. Beside the floods it sent up to 100 single requests per second: transfers, holds, accepts, verdicts, freezes and reads.

After each run it retried every unknown outcome and a 37th of the acknowledged keys, and compared the balances (a tenth of them in flows of 200,000 accounts) at all five sites with the record, so a refusal with an effect would show. It also looked up
every single transfer by its key, ran a deep audit, and searched the logs for errors and hash mismatches. Floods of holds were checked only by the audit.

## Results

| Load and faults | Runs | Result |
|---|---|---|
| One bank offers up to 170,000 transfers/s to a warm cluster, beside a steady bank and a payroll | 1 | Only the flood got 429. All freezes, accepts and verdicts passed, and 20,000 refused transaction ids could be used again. |
| The same after at most 15 s of light load, with a batch of freezes from the flooding bank | 4 | F640; two of the runs had its partial fix. The steady bank got 429 for 1 to 9% of its transfers, and the flood up to 21,000 504s. Refusals ended with the flood. |
| Floods to one payee, of reads and of holds, beside batches from one payer and to one payee | 1 | No line of the batches was refused. 2 to 3% of the freezes got 503 or 504, on workers that were up to 3 s late. |
| Six banks send 60 batches of 15,000 lines to two nodes | 1 | Every line completed, with at most 630 MiB of heap. One accept of such a bank got 429 for its memory share. |
| Clients abandon 357 batches of 10,000 lines from one payer | 1 | At most 124,000 lines waited, and none 3 s after the last batch. Their balances were not checked. |
| A flood and payrolls, one node throttled by 60%, then a site killed | 1 | None of 550,000 payroll lines was refused, and 5 got 504. |
| Two nodes of the same shards throttled by 70%, then a site killed | 1 | No failed request at 5,000/s. |
| The same with a flood and payrolls | 1 | Nodes lost their quorum repeatedly until the throttle ended. 3% of the payroll lines got 503, and 7% got 504. |
| All nodes throttled by 50% at 10,000/s | 1 | No shard moved, and no request failed. |
| All nodes throttled by 70%, with a batch of 100,000 freezes | 2 | Shards moved. No node logged that it was a straggler; nodes were briefly `isolated`, as in [K29](bugs/K29-owners-change-without-a-fault.md). |
| All nodes killed while a `checkpoint.tmp` exists, during deep audits and a full backup, and their witnesses deleted; later three sites killed likewise | 2 | Nothing was lost, and all sites were equal. The first run skipped the balances of its largest flow. |
| A site and a node lose power during a full backup and deep audits | 1 | The backup started again at a new cut, and its restore passed a deep audit. All 46 audits under load balanced. |
| `bench --workload noisy-neighbor` with `--flood decisions` and with `holds`, a killed site and a throttled node | 2 | No violation, and no miss of the other banks, whose p99 was about 1 s. 39% of the flood's own decisions timed out in the generator, which was not examined. |

While a majority was up, no single transfer or hold took over 21 s from its first step to its last; the longest were holds that expired after 20 s.

## Not checked

- The loss of unsynced writes: killing a process keeps the page cache.
- Large shards, for which the log's bound of 64 MiB and the restore by pages matter. The largest run had 400,000 accounts.
- Floods of single requests, of accounts, of ISO 20022 messages or of approvals; full links; thousands of banks; the Java client's choice of a gateway.
- Dedicated cores, and therefore every latency target.
