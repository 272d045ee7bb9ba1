# Independent promise check of 0.5.0

A model that had written none of the code recorded what clients sent and got back beside `bench`'s load, under faults, and checked that record with its own checker. The recorder and the checker are
Node.js scripts that extend those of an earlier tester, and are not in the repository. The rules for the new features were written from the manual of `7c4bec05`.

**On `e203d688` no rule about money, reads or ordering failed.** Events came late ([F781](bugs/F781-late-events-on-a-saturated-host.md)), and `bench`'s banks got 429, so P12 is not shown at full load.
Forced recoveries showed one wrong payment, which is fixed ([F780](bugs/F780-repeated-return-after-forced-recovery.md)).

## Promises and checks

Ten banks send about 200 requests/s over HTTP/2 with TLS, singly and in batches, to random nodes. They abandon some requests and repeat others at once or much later. At the end, each of the five sites is asked for
every entry, every key that was sent and every id that was seen. P1 to P17 are those of the [guarantees](../docs/guarantees.md), which include the brief's.

| Promise | Check of the record |
|---|---|
| P1, P9 | Every transfer in a response, event or notice is in the final state, which is equal at all sites. Entries have no gap, and every read agrees with them. |
| P2, P4 | All terminal views are equal, each compensation has a cause, and each saga ends within 30 s. |
| P3, P5 | Each transfer has exactly its entries and its fee. Every audit and cut balances, and no balance is negative. |
| P6, two-commit transfers | A read is as new as every earlier response, event and notice. A shown settlement implies the payee's credit, and an empty account can spend a credit at once. |
| P7 | A minority acknowledges no write, and after 3 s executes no step and sends no request. Each approval has a verdict of its epoch. |
| P8, 429 and 503 | A key has one transfer, only a differing request gets 422, and a refused request has no effect. |
| P10, P11 | No node exits. History is read back although it may leave the nodes 20 s after its upload. |
| P12 | During a fault of one site, and for 13 s afterwards, no recorded request fails at another. |
| P13 | A window closes every 4 s. Every read of it equals the sum of its payments, as do sampled exports and camt.053 statements. Windows agree with the closes' times, and no debit precedes its funds. The windows of `bench`'s banks never change, and sum to their positions. |
| P14 | A bank stays at a cap that is lowered and raised. Payments, declines and reads are within the bounds that clients could know. Each settlement is booked once. At the end, the headroom plus 1 is declined and the headroom is paid. |
| P15 | Aliases are moved, deleted and created. Payments and lookups have an account that the alias named meanwhile. |
| P16 | Each id is sent up to three times, in JSON and as a pacs.008, from one account or several. One pays at most, and "not found" after the deadline is final. |
| P17 | Recalls, accepts, rejects, refunds and repeated pacs.004 race. Each return has a request and pays once, they sum to `refunded_amount`, and no two recalls overlap. |
| Pulling, notices | Streams move between nodes and discard 0.5% of their lines. A bank that was asked gets the right outcome, and both banks get a recall's notices. |
| Events | A stream that resumes at random nodes has each visible transfer once, and no other. |
| ISO 20022 | Each pacs.002 agrees with the ledger, and each delivered pacs.008 with its payment. |
| Payment rules | Holds, groups, refunds, limits, freezes, suspensions, quotas, visibility, tokens, lists and positions |

**Each check can fail.** All 150 corruptions of a saved record were detected, and made 166 of its 168 rules fail. One of the other two failed for a corruption of another record, and the last in the runs below.

## Runs with the recorder

Each is one run on a 32-core host that the load saturates, with 15 nodes, 60 shards, TLS and an archive in a directory. `bench` read back 0.2% of its keys in `peak` and 1% in `scheme`, and had no violation.

| Build | Load | Faults | Requests; transfers | Failed rules | `bench`: finished per second; misses |
|---|---|---|---|---|---|
| **`e203d688`** | `peak`, 300,000/s, 10 M accounts, 208 s | All below, and two sites cut off | 48,420; 17,028 | 1 of 171: late events | 293,298; 1,434,127 `overloaded` |
| **`e203d688`** | `scheme`, 40,000/s, 2 M accounts, 188 s | All below | 43,826; 15,288 | 0 of 171 | 39,654; 96,270 `overloaded`, with a p99 of 8.6 s |
| `98558d3a` | `peak`, 300,000/s, 40 M accounts, 108 s | Kill, link, direction | 25,697; 9,119 | 1 of 165: late events | 274,009; 2,850,901 `overloaded` |
| `4fa05da6` | `scheme`, 40,000/s, 78 s | Pause, direction, disks | 20,592; 7,219 | 0 of 164 | 39,045, but [1,388,815 expired](bugs/F782-payments-expire-after-an-early-pause.md) |

The faults were one link cut for 8 s, one direction of a site for 10 s, a site paused for 8 s, a site cut off for 10 s, a site wiped while another node returned with an old disk, and a site killed.
In the final runs, killed and wiped nodes had caught up 33 to 49 s after their restart.

## `bench` alone

These are single runs of `e203d688` that read back 0.2% of the keys. None had a violation. All have the verdict `FAIL`.

| Workload, rate, accounts | Result | Cores of CPU steal |
|---|---|---|
| `storm`, 72,000/s, 8 M | 307,409 sagas owned after 0.93 s and finished after 2.09 s. No miss; the slowest transfer took 1.55 s. | 0 |
| `zombie`, 72,000/s, 8 M | 50,394 fenced decisions and 66,610 stale verdicts. No miss. The cut-off site refused transfers after 2.7 s. | 8.7 |
| `hot-payee`, 500,000/s, 4 M | p50 428 ms, p99 644 ms. No miss. | 5.1 |
| `hot-payer`, 250,000/s, 4 M | 164,143/s finished, and the rest was refused. | 4.2 |
| The same, repeated because of that steal | 226,737/s finished, with a p50 of 456 ms, and the rest was refused. An earlier build had finished all. | 0.2 |

## Forced recoveries

Eleven runs of 5 or 10 nodes, on builds from `7c4bec05` to F780's fix, ran `force-recovery` 21 times under traffic with ids, aliases, caps, recalls and closes. All or half of the shards lost 3 to 6 s of writes.
Omitted nodes returned during and after the command, with old or empty disks, and after a second recovery; one that returns early can make the loss unnecessary. The runs then followed [the repair](../docs/recovery.md#repair-the-ledger).
Every cluster resumed, every saga ended, the sites agreed, the audit balanced, windows equalled their exports, and the headroom was exact. These checks were not tested with corruptions.

| Find | State |
|---|---|
| A repeated pacs.004 paid twice. | Fixed as F780 |
| An id that two accounts had sent paid twice, in four runs. In the case that was traced, the payment survived and its claim was lost, and the other account's refused request was retried. | The guarantees now name P16 among what a forced recovery gives up. |
| Positions and exposures keep a payment whose missing credit is returned to its payer. | The manual now says so. |
| A repeated pacs.004 gets `RJCT` although its credit exists, if its whole recall or its original was lost. | It moves no money, and falls under the loss of P8. |

## Not checked

- P12 for `bench`'s own requests, whose refusals were not divided by site. P10 under a flood.
- Separate machines, clock faults, full or hung disks, lost syncs, shard moves, archive outages, S3, restores, upgrades, the expiry of keys, and the loss of a majority at full load.
- The new features at the full rate: `bench` sent plain JSON, and only the recorder used them.
- Forced recoveries on `e203d688`, under load, or with an archive.
