# F533: An update that waits for a takeover is overtaken, and gets 503 at another site

`verify --rounds 1` with seed 1 on `697ed41a` reported two violations of P12, and none of any other check.

Each was an update of an account, sent to a healthy site within 80 ms of the start of one site's fault (`WORKER_HANG`, `ONE_WAY_PARTITION`). It waited 1.4 s for its shard's new owner. A second client updated the same account about 1 s after it, and that update was applied first.
The first one was then refused as [overtaken](F6-update-applied-after-its-504.md), with 503 and no effect. So the ledger was right, but P12 promises that such a request does not fail.

## Cause

Each replica forwards its waiting writes when it learns of the new epoch, so they reach the owner in the order of the sites' distances. The simulator showed the refusal for two of four pairs of sites.

## Fix

For the first 500 ms of its epoch, an owner holds updates in a `TakeoverQueue`, and logs them in the order of their deadlines. One with less than 1 s left does not wait. The check and the refusal are unchanged, and no payment waits.

| Rejected option | Why |
|---|---|
| The gateway repeats an overtaken update while its client is connected. | A client that has left behind a proxy would again undo a later freeze. |
| An overtaken update succeeds without an effect, as if it had been applied just before the later one. | A node whose clock is behind would silently drop a freeze. |
| 409 instead of 503 | It hides the failure from the check, and programs for 0.4.0 repeat only the 503. |

## What remains

An update is still refused if a lossy or cut link delays it by over 250 ms, while the same owner applies a later update of the same account or setting. That has not been observed, and P12's check would report it.

## Tests

`FencedWriteScenarioTest.appliesTheUpdatesThatWaitForATakeoverInTheOrderOfTheirArrival` and `appliesAnUpdateWhoseDeadlineIsShortlyAfterATakeover`.
