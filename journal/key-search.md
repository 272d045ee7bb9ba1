# Finding a key without its account

Support staff often have only a payment's idempotency key. The key index stores the hash of the account and the key together, so it cannot find a key alone.

| Option | Cost | Assessment |
|---|---|---|
| A second index, by the key alone | About 9 B and one more insert per transfer and replica, like the first index | Not built: every transfer would pay for a rare question. |
| A hash whose upper bits depend only on the key | No stored byte | Not built: released transfer ids contain the hash, and a common key such as `order-1` would collide in every account. |
| Scan the history of `key_hours` | 5.2 billion records after a day at peak | Not built |
| Look the key up in every account | One index lookup per account, 40 M at full size | Chosen. It adds nothing to a transfer. |

A page examines 1,024 accounts of every shard at once, so it takes one round of confirmed reads. The apply thread only hashes the keys and looks among the
sagas in flight. The history lookups are a bulk read, of which a replica runs one at a time for the operator. A shard returns at most four matches, and the page ends at
the first position that some shard has not examined, so one number is the cursor. Only operators may search, because a participant knows its own accounts.

Measured on five nodes with 60 shards, WAN delays, 1 M accounts, about 175,000 keys and 200 transfers/s, on a shared host with a load average of 55. The key was in the newest account.

| Interface | Seconds |
|---|---|
| Console | 3.0, 2.7, 2.5 |
| `transfer search`, including the start of its JVM | 6.4, 4.0, 4.1 |
| The same with `--participant`, which had one account | 1.2 |

The slowest transfer took 553 ms during the searches and 420 ms before them. The one shard that was inspected had one small index run. A full day has about ten, whose filters a follower reads from
the disk, so a lookup will cost more. That case was not measured.
