# F892: The console hid a bank's outage

Found by a model acting as an independent tester.

| Symptom | Cause | Fix |
|---|---|---|
| A bank that was down had no failed payment. | The panel counted delivered notices, and such a bank gets none. | The owner counts a `cancel` when it arises. [F803](F803-offline-bank-fills-heap.md) did so for offline declines. |
| A bank that had signed off had none either. | The state machine declines without a request or a notice. | It emits `Effect.SkipEndpointCall`, which the owner counts. This also covers the declines for a backlog of notices. |
| An endpoint that hung or answered 503 was `available`. | Only a failed connection makes an endpoint offline. | Each node reports the ages of its latest answered and failed post per endpoint, and `FailingEndpoints` combines them. Payments are routed as before. |
| A node without a quorum said "17 of 17 are available". | Such a relay declares nobody offline. | The panel says that the states are unknown. |

**Options for the state,** which were argued and not built:

| Option | Why not |
|---|---|
| The share of failed posts, computed in the page | A working debit endpoint hides a failing credit endpoint, whose posts back off. |
| A flag in the relays' heartbeats | It costs every cluster, also while no console is open. A site that failed once and got no further line would keep its flag. |

**Check.** Five nodes took 60 payments to each of six banks. The panel's counts equalled the clients' results, also after the two failing endpoints had recovered and taken their notices.

| Bank | State | Credited | Expired | Offline |
|---|---|---|---|---|
| Healthy | available | 60 | | |
| Answers 503 | failing | | 60 | |
| Hangs | failing | | 60 | |
| Refuses connections | unreachable | | 22 | 38 |
| Pulls, without a stream | unreachable | | | 60 |
| Signed off | signed off | | | 60 |

**Cost.** A post allocates one small record, and a failed payment increments one counter. Neither was measured. No logged or stored byte changes, and 0.5.0 ignores the new field of `DeliveryReply`.
A hanging endpoint shows as `failing` only when its first post times out, after 10 s. A push endpoint that gets no payment is not probed, and stays `available`.

**Tests.** In `ConsoleTest`: `countsAndExplainsThePaymentsToABankThatHasSignedOff`, `showsAnEndpointThatAnswers503AsFailingAndCountsItsExpiredPaymentOnce` and `showsUnknownFiguresWhileItsNodeIsCutOff`, which failed before. `FailingEndpointsTest` has the rule's bounds.
