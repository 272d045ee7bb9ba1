# K1: Violations that nobody read

Earlier runs on separate machines reported [69,792 and 125,110 violations](../busy-hosts.md) whose reports were deleted, and [38,799](../soak.md) and [737](../promise-check.md) of which `bench` kept 250 messages
each. A [rehearsal](../runbook-rehearsal.md) left 90 of 200 balances unexplained after a forced recovery.

## Done

`bench` kept the first 50 messages, so a flood of one kind hid any other. It now writes every message to `<output>.violations.log`, counts them by kind, and keeps 50 of each in its report.
`ViolationLogTest` shows that.

## Open

The runs have not been repeated, so those violations still have no cause. No test can show them, because no broken promise is known.
[T1](T1-bench-misjudges-archived-sagas.md) covers the other weaknesses of `bench`.
