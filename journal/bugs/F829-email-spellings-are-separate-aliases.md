# F829: Two banks could register one e-mail address

Found by a model acting as an independent tester. `info@straße.example` and `info@xn--strae-oqa.example` were two aliases, as were a Greek address in capitals and in lower case.

## Cause

`java.net.IDN` follows IDNA 2003, and does not decode a label with a sharp s or a final sigma. `toLowerCase` chooses between two sigmas by context.

## Fix

The normal form uses ICU's simple case folding and UTS 46, and then puts a final sigma at the end of each word. It therefore equals the old form of the usual spelling.

Stored hashes cannot be converted, because the cluster has no values. `EmailForms` lists the old form of the request's own spelling, the old forms of its Punycode, capital and non-final spellings, and the normal form.
`AliasForms` tries them in that order, so each of two duplicates from 0.5.0 keeps its own spelling. A creation and a payment first read which form exists. A retry whose alias was deleted tries the other forms after `idempotency_key_reused`.
Until the upgrade is finalized, a creation stores the old form, which a node of 0.5.0 finds. No log entry or message has changed. F1001, F1002 and F1005 correct regressions of this fix.

| Rejected, and not built | Why |
|---|---|
| Full case folding | It merges `weiß@` with `weiss@`, which can be two people, and every address with `ss` would have several forms. |
| A second hash in the transfer | 0.5.0 cannot decode it, and every row would have changed for a rare case. |
| Decoding Punycode here | ICU adds 14 MB to the distribution, but pins the Unicode tables. An ASCII address does not load it. |

A payment to an address with several forms takes a confirmed read more. Before the finalization, two spellings can still become two aliases, through a node of 0.5.0 or by a race.
An alias that 0.5.0 stored in a mixed spelling, such as with a long s, is found only by that spelling.

## Test

`AliasNormalizerTest`, `AliasApiTest.givesAllSpellingsOfAnInternationalAddressOneHolder`, and `Level5UpgradeTest.givesTheSameAnswersAfterTheFinalization` for stored aliases.
