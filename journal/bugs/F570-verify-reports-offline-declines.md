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

## Second attempt

Near a fault, that rule also accepted a cluster that stops delivering to a connected bank and declares it offline. The history now has a `BankPresence` for each time at which a site had to count the bank as online:

- Its stream's own node had the acknowledgement of every line read, and the stream outlasted that. The streams have keep-alive lines, so this needs no message, and a stall of the checker is recognized.
- The site refused a stream because the delivery is push, so the checker and its endpoint were running.

A decline also fails if three sites had a presence from 4 s to 2 s before it. One site does not suffice, because the owner may be cut off from it.

In a build whose relays ignored all streams for 8 of every 20 s, 35 s with `--delivery pull --faults site_partition` gave 16 violations. The same history without its presences gave none.

## Tests

`PresenceTrackerTest`, `HistoryCheckerTest.acceptsAnOfflineDeclineOnlyAfterAFaultAndNoNewRequest` and `detectsAnOfflineDeclineOfABankThatWasPresentAtAMajorityOfSites`.
