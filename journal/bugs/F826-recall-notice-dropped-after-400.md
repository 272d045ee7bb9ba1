# F826: One 400 of an endpoint loses a recall's notice

Found by a model acting as an independent tester.

**Symptom.** An endpoint answered 400 for 3 s, as a proxy can during a deployment, and never got `recall_requested`.

**Cause.** A relay reported a single recall notice as delivered after 400 or 422, for the sake of [endpoints that predate recalls](../recalls.md#wrong-guesses).

**Fix.** The exception is gone, so such a notice is repeated like any other. It still has its own queue and posts, and delays no approval.

**Options.** Dropping it after several attempts or minutes would only move the loss to a longer fault.

**Cost.** An endpoint that refuses these notices on purpose gets them again every 2 s, until it answers with a 2xx status. With about 50,000 of them on a shard, the bank that sends the recalls gets 429.

**Test.** `PushDeliveryTest.postsRecallNoticesApartAndHasARefusedOneRepeated`, which replaces the test of the exception.
