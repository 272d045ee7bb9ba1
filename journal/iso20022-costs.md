# What ISO 20022, windows and caps cost in `scheme`

## Problem

The targets are 60,000 payments/s by IBAN in ISO 20022 at a p99 of 500 ms on one host, and a loss of at most 5% of the highest rate to windows and half-used caps. Neither had been measured, because
[the generator's second process ignored those options](bugs/F532-iso20022-workload-collapses.md).

**ISO 20022 misses its target:** it meets the p99 at 10,000/s, and carries 30,000/s. **The 5% are not decided** by the runs below, although the code of half-used caps and windows takes only 0.5% of the CPU time.

## ISO 20022

One run of `67c890ce` on a 32-core AMD EPYC host, with 5 x 3 nodes and 1,000 banks. It passed its checks without a violation.

    bin/sagaledger bench --workload scheme --protocol iso20022 --accounts 500000 --check-fraction 0.002 --rate 10000,20000,30000,40000 --warmup-s 9 --duration-s 7

| Offered | Finished | p50 / p99 | Misses | Cores | Steal | µs per payment |
|---|---|---|---|---|---|---|
| 10,000/s | All | 374 / 491 ms | 0 | 24.8 | 0.1 | 2,449 |
| 20,000/s | All | 466 / 636 ms | 0 | 26.7 | 0.1 | 1,327 |
| 30,000/s, under a profiler | All | 859 / 1,490 ms | 0 | 27.9 | 0.4 | 934 |
| 40,000/s | 17,300/s | 6.4 s / misses | 78,318 | 30.1 | 0.9 | 1,737 |

A run of `d9bea51c` was worse: a p50 of 0.8 to 1.3 s at 25,000/s, and misses from 30,000/s. Its cores waited 593 s for their host in 170 s, against 24 s in the first run, so it shows neither a gain nor a regression.
Its timeout ended it before the final checks, without a violation until then.

## Windows and caps

One run each of `d9bea51c` in JSON on that host. All passed their checks without a violation. Each of the last two closed 15 or 16 windows, in 1.4 to 1.6 s (p50) and at most 4.7 s.

    bin/sagaledger bench --workload scheme --accounts 300000 --check-fraction 0.002 --processes 3 --rate 12000,30000,45000,57000,60000,63000,66000,70000 --warmup-s 4 --duration-s 4 OPTIONS

| Options | None | `--caps half-used --close-windows-s 6` | `--caps exhausted --close-windows-s 6` |
|---|---|---|---|
| Finished at 57,000 to 70,000/s offered | 47,800 to 55,500/s | 40,000 to 55,400/s | 48,400 to 66,000/s |
| Of those, completed | 44,800 to 53,400/s | 37,600 to 45,000/s | 29,800 to 52,000/s |
| Highest step without a miss | None | 45,000/s | 63,000/s |
| Expired in the whole run | 63,440 | 257,933 | 1 |
| The nodes' samples in the code of caps; of windows, at the last step | 0.37%; 0.05% | 0.81%; 0.15% | 5.6%; 0.14% |
| Seconds that the cores waited for their host | 39 | 72 | 15 |

**The steps were too short.** A warm-up of 4 s left each cluster behind from its first step, the one without caps most of all, so the rates differ more within a run than between runs. The run with half-used caps did worse under the overload and had the most
steal; a repetition must tell which was the cause. It needs a first warm-up of about 25 s, and three alternating runs. An earlier attempt that reached 45,000/s in 9 s was overloaded too, and two of its three runs exhausted the generator's
descriptors and ended before their checks.

An exhausted cap raises the finished rate, because a declined payment asks no bank. Its 5.6% include the remaining steps of the sagas that a grant continues.

## Where the time goes

At `67c890ce` and 20,000/s, the p50 / p99 was 466 / 636 ms, against 259 / 359 ms for the round trips of three commits. The host used 26.7 cores, and all machines are on it, so there is no tail of machines.
The last node had 27 ms in the phases within a site, against the median's 19 ms, because its threads waited longer for a core.

| Threads, per node | Computing | Sending | Waiting for a core | Idle | µs per payment | Allocated |
|---|---|---|---|---|---|---|
| Cycle and workers, 3 | 21% | 2% | 12% | 66% | 504 | 104 kB |
| API, 2 | 20% | 3% | 17% | 60% | 348 | 30 kB |
| Compilers | 4% | 0 | 4% | 91% | 72 | |
| Storage, WAL, relay, collector and others | | | | | 143 | 28 kB |
| The generator; the proxy | | | | | 219; 33 | |

| Phase | Mean | p99 |
|---|---|---|
| To the worker; the response | 2.5; 2.4 ms | 10; 10 ms |
| Forwarding to the owner's site | 53 ms | 99 ms |
| Waiting for an entry | 7.6 ms | 34 ms |
| The owner's commit | 87 ms | 142 ms |
| From the commit to the apply; a channel's hop | 1.9; 5.4 ms | 11; 20 ms |

The target leaves 530 µs per payment if every core is busy, and 30,000/s took 934. What stands in the way is first the fixed cost of [`scheme`](scheme-throughput.md), which fills 25 cores at 10,000/s, so that any further load lengthens the cycles. Of the nodes' samples at 30,000/s, reading XML had 5.4%, writing it 2.7%, and stacks with a claim 7%. The rest is the path of JSON, with more requests and bytes:
a pacs.002 is an HTTP request, whereas a JSON verdict is a line of an open batch, and every request and notice to a bank carries a document.

## Changes

These are shares of the nodes' CPU samples in one profile before and one after, on 5 x 1 nodes and 16 cores of a busy host. The two differ in rate and banks, and both were overloaded, so the figures are approximate.
Together they are about 2.5%, which no end-to-end run can show.

| Change | Frames | Before | After |
|---|---|---|---|
| The grant moves the saga's timer to its deadline. The timer of 1 s had loaded every saga again on five replicas, from cold memory. | Timers and grants | 2.6% | 1.3% |
| A verdict's `OrgnlTxId` is compared with the key alone. | `toResponse` | 0.8% | 0.2% |
| A saga that ends does not store its shortened details before it deletes them. | `replaceDetails` | 0.3% | 0.1% |
| The verdicts of a pacs.002 are rows, like those of JSON. | Callbacks of responses | 1.5% | 1.1% |

| Not built | Estimate | Why not |
|---|---|---|
| Validating an IBAN once instead of twice | 0.5% | The codec and the alias parser would have to trust each other. |
| Single quotes in attributes, so that a line needs no escape | 0.7%, in the generator | Only a client's JSON parser gains, and banks are used to double quotes. |
| Collecting a bank's verdicts for longer | Not estimated | It would change the workload, and add latency. |
| A cache of aliases, to read the payee in parallel | One round trip within a site | It would hit with the benchmark's few accounts, and seldom with a billion. |

## Overload

Beyond its capacity, ISO 20022 finishes about half of it ([F760](bugs/F760-overload-halves-iso20022-goodput.md)).

**Wrong guess:** that [transaction ids halve the goodput](transaction-ids.md#cost) through the CPU time of late claims. Their resolution had 0.1% of the samples in an overload with a p50 of 2 s, and 0.7% in one with delays of over 5 s on a starved host.
That second run shows another mechanism: the banks got 20,559 cancels, repetitions included, of payments that had expired without their claim. A grant covers only a transfer that starts within 2 s of the claim, and its replacement needs
up to four more requests in series, each as slow as any other. Those payments used their CPU time in vain. The quiet host had no such cancel at 40,000/s. Keys and ids were not compared again, so the factor of two is unconfirmed.

The generator had reported each such cancel as a violation, because it lacks the sender's ids. [That is intended](../docs/transaction-ids.md), and the check now expects it.
