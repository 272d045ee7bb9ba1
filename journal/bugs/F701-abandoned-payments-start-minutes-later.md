# F701: Abandoned payments start minutes later

Found in the overload of [50 machines](../hundred-machines.md#a-billion-accounts). The queue's wait is now bounded, but **the two violations below were not traced to their payments.**

After 100 s at 1.2 to 1.5 times the capacity, the only generator that reached its check of the balances reported two of its sampled accounts:

| Account | Expected | Found |
|---|---|---|
| 253885537 | Its opening balance | 493 less, and the entries of exactly one payment |
| 285456166 | 2,296,547 | 239 more |

That generator then passed its deep audit, so money was conserved. The run's 19 other generators were still checking keys when it was stopped.

## Probable cause

A line of a batch with a `Content-Length` waited in the fair queue without a timeout while its flow advanced, also after its client had left. The load ended at second 225, and the clients gave up within 55 s, but 8,000 to 21,000 sagas were still
in flight in every sample up to second 328. A payment normally lasts 2 s, and at most 10, so abandoned ones were still starting. If one started after the lookup of its key had got 404, the generator's ledger lacks it.

That breaks no promise, because a 404 after an unknown outcome proves nothing. But an instant payment should not start minutes after its bank has given up, and `bench` reported it as a wrong balance. It may also explain [K1](K1-unread-violations.md).

## Fix

Every request leaves the fair queue after 30 s, and the gateway repeats a payment only while its batch is open (`FairQueueTest.limitsTheWaitOfAFlowThatAdvancesSlowly`). After a timeout, `bench` waits for that time before its checks.
The overload was not repeated on machines, and no test on real nodes has a queue of over 30 s.

## What remains

A second model found these by reading:

- `OperationExecutor.tryRestart` repeats a refused refund or recall once even if its batch has closed, so that can start about 60 s later. `RetryingSubmitter` also sends the repetitions that it had already scheduled.
- A batch counts only its own results as progress. A small one whose lines wait for 30 s twice now gets 429, where it used to finish later.

`RetryingSubmitterTest.startsNoScheduledRepetitionAfterItsBatchHasClosed` shows the scheduled repetitions, and is expected to fail.
