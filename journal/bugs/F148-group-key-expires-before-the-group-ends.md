# F148: A group's key expires before the group has ended

Found by a model acting as an independent tester.

## How it showed

Three sites were down for 25 hours. The interrupted groups completed after the restart, and 15 of 29 retries, sent seconds later, paid every leg again.

## Cause

Only the first leg's record has the key, and it expired `key_hours` after that leg's last step. The other legs can end much later.

## Fix and cost

A lookup that finds no unexpired transfer also accepts the first leg of a group that is open, or whose record is younger than `key_hours`. The owner decides that before it logs a write, so the fix needs no feature level.
It costs one map entry for each open group.

Another such tester showed that an outage longer than `history_days` deleted the first leg, and 20 of 138 retries paid again. The history now keeps everything since the start of the oldest open group.
From level 4 a shard also stores the longest duration of its groups that took over a minute, and keeps that much more history until their keys expire. Below level 4 the first leg can still be deleted once its group has ended.

## Test

`GroupKeyExpiryTest`.
