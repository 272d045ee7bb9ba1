# Bounded work and disk use per request

## Scans on the apply thread

With 1 M holds open, lists of holds from a bank without any failed 66 to 90% of another bank's transfers, because each read every saga row.
A release of holds and the operator's freeze scanned too.

| Option | Cost per hold | Verdict |
|---|---|---|
| Ordered sets per account and participant | Four inserts with cache misses, estimated | Not built: a tenth of the peak's sagas are holds |
| Only a limit per read | None | Not built: the work of a whole list stays the same |
| **A tag of 8 B per slot, and a count per participant and block of 256 slots** | One store and three increments | Chosen |

A participant's scan skips the blocks without its holds. A filter by account still reads the tags of the caller's blocks, so one read stops after
131,072 tags and the gateway continues. A plain transfer is in no index. A release and a freeze have no such limit, because they are logged commands;
they read at most one tag per saga. A freeze ends sagas in slot order only from level 3, because the order shows in the history.

## Refusals that filled the disk

At the reserve, the WAL grew by 540 MiB in 24 s from writes that were logged and then refused. The owner now predicts the refusal, counting all its
unapplied writes as the caller's. That overestimates, so its verdict is not the answer: the origin repeats the check after a read barrier, and
forwards the write again if it passes. The same barrier answers a retry. Other refusals, such as a quota's, are still logged, so the WAL is also limited
to an eighth of the reserve and the free space, by earlier checkpoints.

Both are tested in the simulator and in unit tests. Neither the flood of lists nor the full volume was repeated on a real cluster.
