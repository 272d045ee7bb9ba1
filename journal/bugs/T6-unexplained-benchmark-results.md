# T6: Unexplained results of benchmarks and commands

Each was seen once in earlier runs, and listed by a model that reviewed them. The repetitions ran on four cores, with five nodes, 20 shards and TLS.

| Observation | Result |
|---|---|
| A decision of 21 s in `zombie`, without a violation | A fault of `bench`, fixed; see below. |
| `storm`, `zombie` and `peak` runs that never reported | [Their measurements](../data-path-results.md) ended them after 125 or 135 s. The load of a default `zombie` run alone takes 137 s, and the checks follow it. Of 16 runs of `bench` on a cluster that kept its disks, each reported. |
| An `InterruptedException` from the CLI | The client [aborts a request that it cannot repeat](../runbook-rehearsal.md#what-failed-or-misled) when its node stops answering, and the message now says so. `FailoverTest.explainsWhyItAbortsARequestThatItCannotRepeat` covers that. |
| 1,003 answers of 504 in a flood on a cold cluster | **Not reproduced**, and that run's logs were not kept. `noisy-neighbor --rate 1500 --flood-rate 40000 --warmup-s 0` had no 504 in 1.2 M requests. The other participants got 1,754 answers of 429, all in the first 3 s. |

`bench --cluster` writes its report only after it has released its holds. On a cluster that no longer serves, the final check and that cleanup first wait for their timeouts, which takes minutes.

## The decision of 21 s

`zombie` at 2,000/s repeated it, with 21,632 ms. The endpoint answers an owner that is about to fail at once, and `bench` times one in 50 of those sagas with a waiting request. If the verdict is fenced, the new owner asks again,
and gets its verdict after the usual 21.2 s. The waiting request counted that delay of the endpoint as the cluster's, which made the run's verdict `FAIL`.

Such a request is now checked but not timed, and the new owner's verdict is timed as before. The next run's slowest decision took 2,432 ms. `ApprovalTrackerTest` failed without the fix.
