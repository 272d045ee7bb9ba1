# F533: An update that waits for a takeover is overtaken, and gets 503 at another site

`verify --rounds 1` with seed 1 on `697ed41a` reported two violations of P12, and none of any other check. It is open, and has no test of its own.

Each was an update of an account, sent to a healthy site within 80 ms of the start of one site's fault (`WORKER_HANG`, `ONE_WAY_PARTITION`). It waited 1.4 s for its shard's new owner. A second client updated the same account about 1 s after it, and that update was applied first.
The first one was then refused as [overtaken](F6-update-applied-after-its-504.md), with 503 and no effect.

So the ledger was right, but P12 promises that such a request does not fail. That refusal predates 0.5.0. Whether it has become more frequent was not measured. The check is unchanged.
