# Checking transaction ids, aliases, recalls and ISO 20022

A model that wrote none of these features tested the promises of their manual pages. It used `dev up --tls` with two nodes per site and 10 shards, on 12 shared cores of an overloaded host.
Its Python clients recorded every request and response, and are not in the repository.

## Runs under faults

Each transaction id was sent one to three times at random nodes, as JSON or as a pacs.008, from accounts and IBANs, while the aliases were moved, deleted and created. A third had a deadline and a lookup after it.
Other payments got racing recalls, accepts, rejections, refunds and repeated pacs.004. Clients abandoned a quarter of the payment requests after 150 ms. The record was compared with the accounts' entries.

| Run | Faults | Ids | Attempts | Alias changes | Returns | Violations |
|---|---|---|---|---|---|---|
| 130 s, before the fixes | Kills of a node and of a site, a site's power loss, two sites cut off | 2,615 | 5,211 | 323 | 617 | 0 |
| 150 s, before the fixes | Pauses of sites and nodes, a partition, delay with loss, a kill of all nodes | 2,813 | 5,591 | 336 | 824 | 2, both F621 |
| 140 s, after them | The same | 2,694 | 5,467 | 310 | 745 | 0 |

No id paid twice, after a final 404, or after only 429 and 503. No payment used an alias's earlier account, and no returns exceeded their payment.
The first run also reported 14 attempts that were refused while their alias did not exist, and whose id a later attempt paid. That is correct, so the check now covers only refusals after the payment.

## Other checks

- **Access:** a third bank and the wrong party tried to read, recall, accept, reject, return and approve a payment, and to change aliases. None had an effect or read another bank's payment.
- **Input:** 33 extreme messages of up to 9 MiB, about 5,500 mutated messages of all six types, 30 unusual ids and 87 alias values. No node exited or logged an error, and every document was well-formed.
  Twenty payments expired behind the test bank's own backlog of 1,000 verdicts.
- **Combinations:** recalls of partly captured holds, of legs, within one bank, to a closed account and after a refund total had been idle for a minute; transaction ids at a quota and at a cap.

## Finds

| Bug | State | Control |
|---|---|---|
| [F620](bugs/F620-operator-retry-by-payer-alias-pays-again.md): the operator's retry pays again | Fixed | No move |
| [F621](bugs/F621-paid-retry-is-rejected-after-alias-recreation.md): a settled pacs.008 is reported as rejected | Fixed | A move instead of a deletion |
| [F622](bugs/F622-repeated-return-pays-twice.md): a pacs.004 pays twice, in 9 of 120 attempts | Fixed; 0 of 180 | Unequal amounts; 0 of 120 |
| [F623](bugs/F623-recall-ignores-dropped-refund-total.md): a recall ignores a refund under 0.1.0 | Fixed; state machine only | An upgrade after 91 days |
| [F624](bugs/F624-repeated-rejection-ends-later-recall.md): a repeated camt.029 rejects a later recall | Open | Without the repetition it stays open |
| [F625](bugs/F625-verdict-ignores-contradicting-txid.md): a contradictory pacs.002 approves | Fixed | None |

The random runs did not reach F622; reading the code did.

## Not checked

Forced recoveries, restores, lost disks, archives, clock faults, overload, push delivery, batches, HTTP/2, the schemas of outgoing documents, and the expiry of keys and claims.
Reading the code showed that raising `key_hours` made an old pacs.008 valid again, which is [F680](bugs/F680-longer-key-period-revives-messages.md).
