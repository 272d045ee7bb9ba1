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
