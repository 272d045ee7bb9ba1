# F570: `verify` reports declines for an offline bank as violations of P7

The checker lacked the rule, and now has it. That the bank was offline in this run is likely, but not proven.

## Symptom

`verify --rounds 1 --seed 5501` on `5a835598`, on a host with a load average above 100, reported five times that "the payee_approve step matches no verdict of its epoch".
All five transfers were declined with `AB08` within 1.2 s, 12 s after the end of `TCP_FAILURE`.

## Cause

`AB08` without a request is the documented result for a bank that is [offline](../../docs/approvals.md#banks-that-are-away), and the checker required a verdict for every step.

The history records no line for the 5 s before the first decline. The checker's own process was stalling: its endpoint delays a response by at most 400 ms, but posts from all five sites had no response for 10 s, until 2.8 s before
that decline. The same process reads and acknowledges the streams. The first guess, that its requests for streams hung in connections of the fault, was wrong: the fault affects only links between nodes, and each of its calls that took over 5 s then got 200.

## Fix

`OfflineDeclines` accepts `AB08` without a verdict only within 30 s of a fault, and only if the bank got no new request from 4 s to 1 s before the decline. The saved history passes with it.

The history still lacks the bank's streams and acknowledgements. Near a fault, the rule therefore also accepts a cluster that stops delivering to a connected bank and declares it offline. Recording them would close that gap.

## Tests

`HistoryCheckerTest.acceptsAnOfflineDeclineOnlyAfterAFaultAndNoNewRequest`.
