# F1001: A keyed alias change applied twice, and payments reached the wrong account

Found by a model acting as an independent tester, as a regression of F829. An e-mail alias of 0.5.0 was deleted or created again after the finalization.
The retry of its keyed creation, move or deletion then applied again, and the retry of a payment by `payer_alias` got `duplicate_transaction`.

## Cause

A key is stored with the form that the first attempt used, and a new creation uses the normal form. The gateway applied a request to the first form that accepted it, before it had asked the others for the key.

## Fix

A keyed change first asks every form for its key. The lookup is the write itself with an expired deadline: an owner answers a used key before it checks the deadline, and otherwise refuses the write. It needs no new message.
A payment by `payer_alias` first reads the holder of its transaction id, and uses that transfer's hashes if they are forms of its own aliases.

| Rejected, and not built | Why |
|---|---|
| Storing each alias under the request's own form | A creation in another spelling would still move the alias away from its keys, and two concurrent spellings would both succeed. |
| A new read of a key | 0.5.0 cannot decode it. |

Only addresses with several forms have the cost: one refused write per form for a keyed change, and up to three reads for a payment by `payer_alias`. It was not measured.
The lookups and the write are not atomic, so they miss a concurrent copy that applies after them, if the alias is also created again under another form before the write's deadline of 4 s.

## Test

`Level5UpgradeTest.appliesAKeyedAliasChangeOnceAcrossItsForms` and `answersAPaymentRetryAfterThePayersAliasHasAnotherForm`.
