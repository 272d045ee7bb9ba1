# Retention across upgrades and restores

## Problem

`retention_hours` was a key of each node's file, and one period covered keys and history. `restore` wrote a file without it, so a
cluster that had kept 30 days deleted its restored history at its first checkpoint, and a retry of a three-day-old key paid again.
Carrying the key is not enough: a backup that is older than the period would still expire as a whole.

## An old backup

| Option | Result |
|---|---|
| Never expire what the backup holds | A cluster with a history period could never delete those files |
| Shift every record's age by the backup's age | Deletion starts at once with the oldest file, before the operator has looked at it |
| Count everything as written at the restore (chosen) | The disks hold up to two periods, once. |

The first version of that also revived every key that had expired before the backup. With history kept for ever, a client that
reuses keys would have got a months-old result, and the owners would have probed the filters of the whole history. The setting now
has the backup's time too, and the key cutoff stays where it was then.

## A backup that does not record the period

| Option | Result |
|---|---|
| The default of 24 hours, counted from the restore | Passes an immediate retry. A cluster that had promised 30 days pays twice a day later. |
| Refuse to restore without an option | Breaks the documented command, during an emergency |
| Infer it from the oldest history file | Only a lower bound, and none for a shard with less than 256 MiB |
| Keys for ever | The filters outgrow their cache at a high rate, and nobody notices until they do |
| 90 days, or the inferred bound if longer; history for ever (chosen) | Errs towards not paying twice. A client that reuses keys gets its old result until the operator sets the period. |

The command prints its choice. A period can be lengthened later without loss, because the index covers all history.

## Adopting `retention_hours`

Each node uses its own value until a replicated one exists, so nothing expires early between the start and the adoption.

- **"The first node wins" was the first design.** An operator who follows the old manual and raises the key would be ignored, and
  history would be deleted early. Now the key can lengthen the periods until the API has set them.
- **A `PUT` before the adoption** merged its fields into the default, so `{"history_days": null}` would have cut 720 hours of keys
  to 24. The route now reads the periods that apply and logs them with the write.

- **The key deleted history until 0.3.0**, as it had in 0.1.0. But there its minimum was the default, so whoever set it wanted to keep more, and then got less than a cluster without it.
  A node without the key also had no vote: starting one node with an old file shortened the whole cluster's history from for ever to that value. The logged value is unchanged, so that
  old logs replay, and is ignored for history. A first `PUT` carries a flag, or it would have turned that value into the operator's.

## Other keys

`restore` also reset `limits`, `tuning`, `worker_threads` and `approval_hosts`. The manifest now has every key except the cluster's
identity and secrets, so a new key is carried without new code. Directories, proxies and supplied certificates are only printed:
the new hosts may lack them, and a rehearsal must not write to the production paths.
