# F117: A reconciliation misses losses if the shards' log times differ

Found by a model acting as an independent tester.

## How it showed

After a clock fault, the log time of a payer's shard was 600 s ahead of its payee's. A forced recovery then lost a debit. The audit listed nothing, and the retry paid the payee twice.

## Cause

Each shard searched its history from the other's time less 60 s, and nothing enforced that bound. For the same reason, a payee's shard that was ahead had no lost credit repeated, and a lost group's surviving legs were paid again.

## Fix

From feature level 4, each shard records how far the senders of its messages were ahead (`PeerLead`), in the entry that applies the message. That record survives whenever the credit or the leg does, and the shard
starts its search that much earlier. A reply and the opening of a branch already had a time. A request now has one above its definition's code, because a new column would change the logs of level 3.

| Rejected | Why |
|---|---|
| Compare the log times during the reconciliation | The lead can have shrunk or vanished since the loss, for example during the outage. |
| Start at the last credit that both shards know | For two shards that rarely trade, that reads months of history, and needs the archive. |

## Cost and limits

A request grows by at most 4 bytes. The search is longer only after a lead of over 30 s. A cluster of 0.3.0 has the bug until its upgrade is finalized.

## Tests

`PeerLeadTest`.
