# F881: The example endpoint exits on a `completed` notice

Found by a model acting as an independent tester.

**Symptom.** `approval-endpoint --pull` exited at the outcome of its bank's own pacs.008, and again at every start.

**Cause.** It converts the client's message type to its own enum by name, and that lacked `COMPLETED`. For the same reason it answered 400 to a post with that type.

**Fix.** The enum has the constant. Ignoring unknown names was rejected, because it would acknowledge a notice that nobody has stored. The fix costs nothing.

**Test.** `PullingBankTest` passes every type of the client through the example, so a further type fails it too.
