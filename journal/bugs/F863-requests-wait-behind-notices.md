# F863 and F946: After an outage, new payments expire behind the `cancel` notices

F863 was found by a model acting as an independent tester. F946, the same for an endpoint, was found during its fix.

**Symptom.** A bank returned with 1.5 or 2 times the capacity that it needs, and its new payments expired.

**Cause.** Requests and notices shared one queue, which the owners emptied as fast as they could. The bank then had the whole backlog in front of each new request, so a priority at the owner would not have helped.

**Fix.** The old notices have [their own queue](../notice-backlog.md), which keeps only about 0.5 s of them at the bank.

**Result.** One run each on ten cores of a host with a load average of 45 to 90, still with a `cancel` for every declined payment:

| After the return | Expired | Completed | Median latency during the backlog | Backlog delivered |
|---|---|---|---|---|
| Pull, 1,000 payments/s, 50 s away | 0 | 35,623 | 0.9 s, against 0.3 s | In 30 s, at the bank's full capacity |
| Push, 500 payments/s, 30 s away | 0 | 22,241 | 1.2 to 1.6 s | In 30 s, likewise |
| Push, 0.5.0 | 18,416 | 407 | Nearly all still expired after 45 s | |

**Cost.** A backlog starts with pages of 16 notices per worker, which double with each response.

**Test.** `EndpointQueueTest.delaysRequestsLittleBehindABacklogOfNoticesAndStillUsesTheEndpointsCapacity`.
