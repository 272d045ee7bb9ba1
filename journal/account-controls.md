# The operator's and the participant's controls

## Problem

An account had one status and one pair of limits, and the operator's change replaced them. After a bank had tightened a limit to 500, the
operator's change from 5,000 to 4,000 let 3,000 through, and the operator's reopening erased the bank's freeze.

## Storage

| Option | Assessment |
|---|---|
| Both statuses in the row | Nine combinations need a fourth bit, and the row has none to spare. |
| Both statuses in the shared profile | A freeze would create a profile. Profiles count against capacity, so logs of level 2 could replay differently. |
| The participant's status moves to the profile only while the operator's is set (chosen) | The row keeps its 56 bytes and its layout. |

A checkpoint of level 2 has the applied limits and the operator's, so it cannot tell whether a participant chose a limit equal to the
operator's. Replay therefore drops that fact too. Otherwise replicas that start from different checkpoints would disagree at level 3.

A participant's reopening, or a limit that is looser than the operator's, still gets 403. Storing it would be harmless, but a released client
takes 200 to mean that the account is open. At first every status but the operator's and the applied one got 403 too. A bank then could not
freeze an account that the operator had closed, so the operator's reopening let it pay. The simulator's checker had an exception for the
applied status, which led to this.

## A full disk share

| Option for a keyed freeze | Assessment |
|---|---|
| Refuse it | Money keeps moving. |
| Store its key beyond the share | Keyed freezes and unkeyed reopenings could fill the disk for everyone. |
| Apply it without its key (chosen) | A late duplicate can freeze again, but never reopen. |

New limits still need a share of the heap, because each distinct pair costs 200 B against an account's 72.

## Related rules

- Level 1 let a saga stay `approving` after the operator's freeze. The activation of level 3 ends those, because that of level 2 is released.
  It skips later sagas, which are the operator's own refunds.
- A refund of a refund is refused where the original is read. The key is looked up first, so that a retry of an earlier one gets its result.
- Keys are hidden in the one method that writes a transfer's JSON, which requires the viewer, instead of in each handler.
