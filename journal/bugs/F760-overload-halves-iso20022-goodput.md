# F760: An overload with ISO 20022 finishes half of the capacity

It is open, and its cause is not proven.

On a 32-core host with 1,000 banks, `scheme --protocol iso20022` finished 30,000/s without a miss, and 17,300/s of 40,000/s. That step had a p50 of 6.4 s, and the run had 1,314 expired payments and no violation. A second run finished 9,000 to 25,000/s of 32,000 to 39,000/s, on a host with steal.
[The costs](../iso20022-costs.md) have the command.

## Evidence

- The cluster admitted 30,000/s, and the banks sent 52,000 verdicts/s. Without an overload there is one per payment.
- Writing documents took 5.9% of the nodes' samples in the second overload, against 2.7% at 30,000/s, while reading fell.
- Verdicts took 0.4 s (p50), so the payments waited before their banks got them.
- The compilers took 2 cores and the collector 1.6.

The probable cause is that a line which is unacknowledged for 1 s goes out again, also when all of a bank's streams are only behind. That adds work to an overloaded host, and admission does not see it, because it follows the delay of commits.
A fix could repeat the lines of a stream that still acknowledges only if the bank has another that is not behind. It must keep the bound on a payment's delay when a site dies.

## Test

Those repetitions have since ended with [F862](F862-pulling-bank-never-recovers.md), whose tests cover them. The run was not repeated. That admission does not see the backlog is [F861](F861-overload-expires-admitted-payments.md), whose test is expected to fail.
The halved goodput itself comes from CPU time, which the simulator does not model.
