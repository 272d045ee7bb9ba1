# F889: A camt.053 changed under the same MsgId

Found by a model acting as an independent tester. After a change of a BIC, the statement of a closed window named another agent.

## Cause

Agents come from the present settings, and `MsgId` had only the window and the participant.

## Fix

`MsgId` ends with a checksum of all BICs and of the statement's totals, which a recovery can change. `Stmt/Id` stays the same.

The cost: the BIC of an unrelated bank changes `MsgId` too. Finding the counterparties first needs a second scan of the window. Storing BICs with each window would keep the document identical, but needs a new snapshot field and cannot repair closed windows. Omitting the agents would break their readers. None of these was built.

## Test

`WindowStatementTest.keepsItsMessageIdOnlyWhileItsContentIsTheSame`.
