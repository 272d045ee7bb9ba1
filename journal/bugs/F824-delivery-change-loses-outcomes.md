# F824: A change from pull to push discards undelivered outcomes

Found by a model acting as an independent tester.

**Symptom.** An ISO 20022 bank that approves only credits changed to `push` and back. It never got the outcomes of two of its payments.

**Cause.** Those notices belong to the payer's role. Without ISO 20022 and an `approval_url`, the owner found no endpoint for that role, took it for a removed URL, and logged them as delivered.
A pulling bank that only changed `message_format` lost them too.

**Fix.** They have their own queue, and go to a stream or to either URL, like the notices of recalls. A bank that has none of these gets them once it has one.

**Options.** Refusing the change while notices wait would need every shard's answer. Keeping the notices of recalls for a bank without any URL was rejected too: they count against the bank that sent the recall,
and nothing tells such a change from the removal of the URLs, which must discard them. `GET /v1/recalls` has them.

**Cost.** A credit endpoint can get `completed` and `cancel` for its bank's own payments. The outcomes of a bank that never reads them stay, within its limit of notices.

**Test.** `IsoDataTest.keepsTheOutcomeForASenderThatHasLeftIso20022`.
