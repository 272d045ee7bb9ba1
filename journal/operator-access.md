# Operators' roles, the audit log and secret rotation

The one operator token could create money, and Prometheus needed it. It was a hash in each node's configuration, so two tokens could not
overlap, and a node added from an old configuration accepted a token that had been rotated out.

## Tokens

| Option | Result |
|---|---|
| A role in `Principal` | Rejected without measuring: it adds a column to every write in the log, and changes released formats. |
| Participant id 0 with a token id | Chosen. The log already has the token id, which was always 0 for the operator. Participants' requests take the same path as before. |
| Revoking the token of `init` by its hash | Rejected: a configuration with an even older hash would still be accepted. The cost of revoking it by id is that editing the configuration no longer recovers from losing every admin token. |

Token id 0 now means the cluster itself. The gateway derives "write" from the HTTP method and from the operation's work class, so a new
route is closed to viewers by default, and each shard checks the role again. The encoded settings have the tokens behind a flag in the
feature level, so those of levels 1 and 2 keep their bytes and their state hash.

## Audit log

| Option | Result |
|---|---|
| One log on the control shard | Rejected for ledger writes: a second commit per created account, all on one shard, and a crash could separate a write from its record. Used for what no shard executes, such as a backup. |
| Indexed history records | Rejected: millions of account creations would enter the key index and every scan for events. |
| Linked records in each shard's history | Chosen. A shard keeps one offset in memory, and a reader merges the shards. |

Replicas that await no result return a placeholder that looks like "no effect", so deciding by the result would have made them diverge. An
operator's write therefore builds its result on every replica.

Creating 4 million accounts as the operator, on 5 nodes with 20 shards and 16 cores of a busy host, in alternating runs, took 6.6, 6.6 and 7.3 s
without the log and 7.2, 6.9 and 7.3 s with it.

## Signing secrets

Keeping only one previous secret would let a repeated rotation drop the secret that the bank still uses. All previous ones therefore sign until
they are retired, and a fourth is refused.
