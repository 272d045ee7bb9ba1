# F65: The Java client duplicated its batches on a slow uplink

Found by a model acting as an independent tester. At 10 Mbit/s, over 90% of a payroll of 20,000 transfers ended with an unknown outcome.

## Cause

The client uploaded all batches at once. A node is silent until it has a whole body, so each upload looked like a dead connection after 700 ms, and its repetition slowed the others further.

## Fix

`UploadWindow` limits the bytes without a response head to what the uplink carried in 450 ms. Counting upload progress as activity was rejected: the client sees only what the kernel has accepted, which can be megabytes per socket.
A batch also stays below 1 MiB, the default limit of nginx. The cost: a new client needs a few round trips to reach its full rate, and one whose responses start after more than 450 ms has only 64 KiB in upload.

## Test

`FailoverTest.doesNotMultiplyAPayrollOnASlowUplink`.

## Second attempt

A model acting as an independent tester broke the first fix. It ended an upload only once the parser had four bytes of the body, so it measured the saga instead: with approvals of 500 ms the window collapsed,
and an accept waited 27 s behind a payroll until its hold expired. An upload now ends at the response head, and creations take turns with other operations.
`FailoverTest.keepsUploadingWhileEarlierBatchesAwaitTheirResults` and `sendsAReadAheadOfAQueuedPayroll` show both.

## The retry timeout

The wait for the upload window counted against `retryTimeout`, as did that for `maxOutstanding`. The later lines of a long payroll therefore got no retry and no failover. The timeout now starts with the first attempt.
`ThreadingTest.retriesAnOperationThatWaitedLongerThanTheRetryTimeoutForItsFirstAttempt` shows it.
