# F841: A backup's cut lacked the payee of a completed transfer

Found by a model acting as an independent tester, in 0.5.0.

## How it showed

The owner of the payer's shard paused for 350 ms while the continuous backup took a cut. Meanwhile a bank opened accounts on other shards, and transfers paid them. The restored ledger had completed
transfers whose payees did not exist, in four of five runs. `restore` called the backup verified.

## Cause

A cut is consistent because every channel message carries its sender's cut number, and the receiver advances to it first. An attestation crosses shards through a worker, and carried none. So a transfer
before the cut could use a fact from after it.

Every result of a read that a write depends on has the same flaw: an alias's resolution, the claim behind `ResolveClaim`, the payers' profiles of a group, a refund's original, the loss that `audit resolve` books,
and the gateway's settings. A claim's grant is a channel message, and was not affected.

## Options

| Option | Outcome |
|---|---|
| A cut number in the attestation, which apply compares | Not built. It needs level 6, widens the logged row of every transfer, and has to be repeated for each of the other facts. |
| Attest only accounts that are older than the last cut | Not built. A shard cannot know that every other has reached a cut, and an account would have to store its cut number. |
| A cut number in the envelopes of requests and responses | Not built. Each gateway call that chains requests would have to pass it on, and the peer protocol would need a new version. |
| **One cut number per node, in every frame** | Built. |

## Fix

`CutClock` is the greatest cut number that a node knows, from its replicas and from its peers. `PeerLink` puts it before the messages of each frame, and again if it rises within one. An owner that is
behind it logs it in its next entry, where cuts now precede the writes. Whatever path a fact takes through the nodes, the number is ahead of it, and no operation has to know.

The number travels as `PROPOSE_CUT` for a shard that does not exist, which 0.5.0 ignores, and that release decodes the commands of an entry in any order. So the fix needs no level, and holds as soon as every node runs it.
It costs one volatile read per message, 11 to 14 B per frame once any cut was taken, and up to 6 B in an entry. Neither was measured against the rate of transfers.

`restore` now reads the irrevocable credits in the backup's channels, and reports the cut as inconsistent if one has no payee. It does not refuse, because that backup may be the only one; the audit
of the new cluster lists those transfers as before. This costs one more decoding of each shard with a credit in transit. It cannot detect an alias or a claim that such a cut lacks, neither of which unbalances the ledger.

## Tests

`CutOrderScenarioTest` withholds a cut from the payer's shard, and all six cases failed before. `PeerFormatTest.precedesTheMessagesOfEveryFrameWithTheCutClock` pins the frames, and
`DetachedStateTest.findsTheTransfersWhosePayeesWereCreatedOrReopenedAfterTheCut` covers the report.
