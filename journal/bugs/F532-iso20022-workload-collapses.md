# F532: `scheme` with ISO 20022 collapses with 1,000 banks

Two runs of `bench --workload scheme --protocol iso20022` with 1,000 banks, each on a quiet 32-core host, were overloaded from the first seconds of their warm-up to 20,000 and 30,000/s. In one, about 5,000/s finished.
With 200 banks, 15,000/s had a p99 of 544 ms. Both runs were stopped before their checks.

## Cause

It was in the generator. With 1,000 banks above about 14,000/s, `bench` starts a second process for its file descriptors. That process got a fixed list of options, without `--protocol`, `--aliases`, `--transaction-ids` and `--caps`.
So its banks had no BIC and its accounts no IBAN, and it paid in JSON.

| Direction | Effect |
|---|---|
| A pacs.008 to such a bank | `RC01`. The node reads the settings again, and paces the sender of invalid input, as it should. |
| A JSON payment to an ISO 20022 bank | The generator rejects the document and sends no verdict, so the payment expires. |

`7c4bec05` with `--processes 2`, 20 banks and 200/s on a busy host had 1,946 violations: 1,659 such requests, 240 cancels, and 47 rejections for a BIC. The suspected TLS handshakes were 0.4% of the nodes' samples after the fix.

**Earlier runs of several processes with any of those four options had it only in the first process.** That includes the 533 ms of JSON with IBANs at 30,000/s, and the runs with caps of `c5ad594e`.

## Fix

Since `fe245e9b`, a child inherits every option that is not the first process's own. With 1,000 banks, one run then finished 20,000 and 30,000/s without a miss or a violation; see [the costs](../iso20022-costs.md).

## Test

`ProcessDivisionTest.givesChildrenTheOptionsOfTheBanks`.
