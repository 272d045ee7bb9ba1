# F819: `If-Match` was ignored on aliases and caps

It was found by a model acting as an independent tester. A proxy delayed an alias's move and a cap's increase, both with `If-Match`. They arrived after a later move and a lower cap, got 200, and undid both.
The header is the documented protection against [K3](K3-delayed-update-overwrites-freeze.md).

## Cause

Only the route of accounts read the header, and every other route dropped it without an error.

## Fix

The router refuses `If-Match` on each write that does not evaluate it. From level 6, a `FencedWrite` can carry a version, which `UpdateConditions` checks.

- An alias must have exactly that version. A conditional move to the present account raises it too, because that is how a client makes sure of a move that it has given up.
- A cap or a participant must not have been updated since that version of the whole settings. The control shard stores the version of each setting's last update, also if the update changed nothing.

The Java client, and so the commands, now make every update conditional that can lift a restriction or move an alias. A freeze, a closure, a suspension and a cap of 0 are sent at once.

| Other option | Why not |
|---|---|
| Refuse the header on aliases and caps | It is then not ignored, but no client can protect those updates. |
| The client dates its update, and the shard's rule for overtaken updates applies | It covers every setting and needs no level, but updates within 250 ms count as concurrent, and it depends on clocks. |
| The version in `NetDebitCap` | A removed cap has none, a repeated amount keeps it, and reading a cap needs every shard. A participant has none at all. |
| Equality with the version of the whole settings | Of a batch of caps, only one would apply. |
| The client repeats every update that gets 412 | A caller that has stopped waiting without cancelling would still undo the freeze. It repeats only what cannot undo a restriction, so a program that changes limits and status together keeps working. |

The hash of a key included an account's version, so a command that was repeated with `--key` would have read a new version and got 422. From level 6 the hash omits it.

## Cost

- Such an update takes one more confirmed read, and can fail with 412 where it overwrote a concurrent one.
- Until an upgrade is finalized, the client falls back to unconditional updates of aliases and settings.

## What remains

A delayed creation can undo a later deletion, and a delayed freeze can replace a later closure. [The first version had four more gaps](F977-gaps-of-conditional-updates.md).

## Tests

`AbandonedUpdateTest` holds the client's updates in a proxy on real nodes. Without the client's condition, the four cases of a later update fail. `ConditionalUpdateTest` has the client's rules, and
`DelayedUpdateTest.refusesIfMatchOnAWriteThatCannotEvaluateIt` the refusal.
