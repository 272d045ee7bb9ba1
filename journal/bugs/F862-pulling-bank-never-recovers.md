# F862: A pulling bank never recovers from one pause

Found by a model acting as an independent tester.

**Symptom.** After a pause of 5 s, 30% of the payments to a bank with 1.5 times the capacity that it needs kept expiring.

**Cause.** Every line was sent again at the age of 1 s, so a bank that was 1 s behind got twice its load.

**Fix.** A stream's lines are repeated only once it has acknowledged nothing for 1 s. New lines still prefer a stream without such an old line, and a stream that is 10 s behind still ends.
Likewise, a post is not repeated while the endpoint answers earlier posts. If it answers one that started 250 ms later, the post is taken for lost.
An owner logs no answer to a repeated call that is already decided. No message between nodes has changed.

**Result.** One run each, on ten cores of a host with a load average of 45 to 65:

| After the pause | Repeated lines | Expired | Back at the usual latency |
|---|---|---|---|
| Pull | 2,114, all from the pause | 0 | Within 15 s |
| Push | 2,052 | 0 | Within 15 s |
| Push, 0.5.0 | 2,531 | 0 | Within 15 s |

**Wrong guess.** That a pause does the same to an endpoint. Its delay before a repetition already follows its answers to requests. Repetitions did feed [its collapse after an outage](F863-requests-wait-behind-notices.md).

**Options,** argued and not built. Repeating whenever another stream is not behind would keep a bank near 1 s of delay. Repeating nothing while all streams are stalled would miss a dead stream beside slow ones.

**Cost.** A line on a stream that acknowledges very slowly waits there for up to 10 s. A lost post is noticed up to 250 ms later, or 1 s after the last answer to an earlier one.

**Tests.** `PullDeliveryTest.repeatsNoLineWhileItsStreamAcknowledgesButOneSecondAfterItStops`, `PushDeliveryTest.repeatsNoPostWhileTheEndpointAnswersEarlierOnesButOneSecondAfterItStops` and
`EndpointQueueTest.logsNoAnswerToACopyOfACallThatHasBeenDecided`.
