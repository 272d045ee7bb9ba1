# Cancellation in the Java client

## Problem

`createTransfer` returned a stage that depended on the operation's own future. Cancelling that stage completed only the stage: `cancel`
returned true, the retries went on, and the transfer was paid when a node became reachable. `orTimeout` behaved in the same way. Six
tests of `CancellationTest` fail on the released client.

## Options

| Option | Result |
|---|---|
| Always return true and stop the retries, as `HttpClient` does | True would still not mean "not paid" for a request that is on its way. Rejected. |
| Return true only before the first call of `HttpClient.send` | Safe, but false for the whole of a connection attempt, which takes 2 s against a dead site. That is when programs cancel. Rejected. |
| Count an operation as sent when `HttpClient` subscribes to the request body | It subscribes only once it is connected. Chosen. |

The body of a batch is therefore written late, but its `Content-Length` is declared early. A chunked body would avoid the conflict and
change what every proxy sees. Instead, blank lines, which the API skips, fill the space of operations that were cancelled in between.
A test races 4,000 cancellations against the start of their requests, and compares the results of `cancel` with what the node received.

When `cancel` is too late it returns false and still ends the retries. The attempt in flight completes the future, because its result
is worth more to the caller than an immediate "unknown".

Cancelling the operation's future first and the dependent stage second does not work: an `exceptionally` stage in between turns the
cancellation into a value. Hence the two phases of `CancellableWork`.

## Cost

Process CPU per transfer against a mock node, over 375,000 transfers after as many for warm-up, with `-XX:ActiveProcessorCount=2` on a
busy 32-core host. The versions ran alternately. The difference is within the noise at the lower load.

| Load average | Released client (us) | This client (us) |
|---|---|---|
| 49 | 21.7, 15.1, 14.5 | 31.6, 18.0, 18.6 |
| 25 | 11.4, 13.8, 13.6 | 12.5, 15.7, 11.1 |

## What stayed for compatibility

- `close()` does not wait as `HttpClient.close` does, because its documentation promised an immediate failure.
- The enums have no `UNKNOWN` constant, which would stop exhaustive switches from compiling. An unknown value is null.
- Callbacks still get a `CompletionException`, as they did from the dependent stage.

## Generated clients

The `native` library of openapi-generator 7.27 sends an omitted body as `null`, and tries every alternative of a `oneOf` without
checking required fields, so a batch result matched three. The results have no discriminator, so the schema of `body` is now a plain
object, and the tests validate it against the alternatives separately. The default library, `okhttp-gson`, refuses NDJSON altogether.
