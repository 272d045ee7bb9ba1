# T1: bench reports a 424 as a wrong answer, and skips old sagas

Found by a model that reviewed the checkers. [K1](K1-unread-violations.md) covers the limit of 50 messages.

| Weakness | Cause | Change | Test in `BenchCommandTest` |
|---|---|---|---|
| A 424 was a violation, and its saga was then missing from the expected balances, which caused more. | `Result.isUnavailable` lacked the status. | It is a refusal, like a 429: a miss during the load, and repeated in the final check. | `countsUnavailableArchiveAsMissAndRepeatsTheFinalLookups` |
| A saga older than `key_hours` was never read back, so a long run could not notice deleted history. | The generator keeps only a hash of each id. | It keeps the id of one saga in 256, and reads those by id until `history_days` has passed. | `failsOnWrongAnswer`, with `DELETES_RETAINED_HISTORY` |

All ids would take several times the 4 bytes per saga that a run stores now, and a day at 60,000/s has 5 billion sagas. History is deleted a file at a time, so the sample finds a deleted file, but seldom a single lost record.

## The exit code stays

The page of 0.3.0 promises 0 without a violation, and says that misses and latencies do not change it. A script that sweeps rates beyond the capacity relies on that, so a `FAIL` without a
violation still exits with 0, and the page now says so in those words. `BenchProcessTest` uses the exit code for correctness only, and no script of the project runs `bench`.
