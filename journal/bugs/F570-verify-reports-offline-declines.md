# F570: `verify` reports declines for an offline bank as violations of P7

Open. The cause is not established, and there is no test.

## Symptom

`verify --rounds 1 --seed 5501` on `5a835598`, on a host with a load average above 100, reported five times that "the payee_approve step matches no verdict of its epoch".
The five transfers were declined within 1.2 s, 12 s after the end of `TCP_FAILURE`. The two that were read in full have `AB08`.

## What the history shows

The bank received no line for the 5 s before the first decline, while other requests were answered, and then got a burst from the owners of all sites. That fits a bank that was [offline](../../docs/approvals.md#banks-that-are-away),
for which `AB08` without a request is the documented result. The checker's rule for verdicts has no such case.

The likely cause is that the checker had changed the bank to `pull` while its requests for streams still hung in connections of the fault, whose timeout is 15 s. The history records neither that change nor the streams,
so it cannot exclude that the nodes wrongly counted open streams as absent or silent.

## What a fix needs

The checker must record when the bank pulls, and when each stream is open and acknowledged. It can then accept `AB08` exactly after 5 s without such a stream.
