# F977, F978, F980, F981: Gaps of the conditional updates

A model acting as an independent tester found these in [the fix of K3 and F819](F819-if-match-is-ignored.md). I had written down F978, F980 and F981 as acceptable costs, which was wrong: the first paid
another bank's customer, and the others broke programs that worked.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| F977 | An abandoned removal of an approval URL, a higher quota or a sign-on undid a later restriction, and a forbidden payment completed. | The client made only the end of a suspension conditional. | Every change of a participant and a sign-on are conditional. | `AbandonedUpdateTest.keepsALaterApprovalQuotaAndSignOff` |
| F978 | An abandoned move applied after the alias was deleted and created at another bank. | Both aliases had version 1. | A shard remembers the versions of its last 1,024 deleted aliases, and a new one continues them. | `AbandonedUpdateTest.keepsAnAliasThatWasDeletedAndCreatedAgain` |
| F980 | Before the finalization, a repeated command with its key got 422 although it had applied. | Below level 6 the key's hash has the version, which the client reads again. | A retry is also compared with the 256 earlier versions. That changes no replicated state. | `OvertakenUpdateTest.answersARetryWithALaterVersionBelowLevel6` |
| F981 | 4,751 of 12,000 alias moves failed with 429. | Each read its version by a lookup, of which a node allows 100 per second. | A lookup is counted by its result, and one of the bank's own aliases is free. | `AliasLookupLimitTest.countsOnlyTheLookupsOfOtherParticipantsAliases` |

With one version per participant, a program that sets a URL and a quota concurrently would get 412. So each field has its own version, and a sign-on raises none.

| Other option for F978 | Why not |
|---|---|
| A first version from the time | Every alias would count as recently moved, and 0.5.0 promises 1. |
| Remember every deletion | A bank could fill the heap. |
| The greatest deleted version per hash bucket | Unrelated new aliases would start above 1. |

## Cost

A lookup beyond the limit is now executed before it gets 429. The remembered deletions take up to about 100 kB per replica, by calculation.

## What remains

An abandoned freeze can still replace a later closure, so the account can be credited again. A freeze must not wait for a read, and the API has no freeze that keeps a closure.
`AbandonedUpdateTest.keepsAClosureAfterAnAbandonedFreeze` is expected to fail. A node of 0.5.0 still answers F980's retry with 422.
