# F14: Colliding account limits stall a shard's workers

Found by a model acting as an independent tester.

**Symptom.** A bank created 60,000 accounts whose `31 * per_transfer + daily` was constant. Every replica's worker stalled, and another bank
lost a quarter of its transfers.

**Cause.** `ProfilePool` interns profiles in a `HashMap`. The record's generated hash is linear in the limits, and the record is not
`Comparable`, so each lookup scanned all colliding profiles.

**Fix.** `AccountProfile.hashCode` mixes every field with a seed of the process. The pool never iterates its map, so no stored byte changes.

**The other hash tables in `payments` and `core`.**

| Keys | Assessment |
|---|---|
| The originals of refunds in flight | A caller could select originals that share a probe sequence. The table is now a seeded `RowMap`. |
| Account ids, and idempotency keys | Already seeded |
| `Long` or `String` in a `HashMap` | A full bucket becomes a tree. |
| Ids of participants, tokens, nodes, shards, cuts and requests, and currencies | The cluster or the operator assigns them. |
| Transfer ids and the credits of a reconciliation | They contain a seeded hash, or one request bounds their number. |
| Cut queries that wait for a snapshot | Admission bounds their number. |
| The tags of `PartyIndex`, and `RefundFilter` | A collision only adds a comparison or a read. |

**Test.** `AccountProfileTest`.
