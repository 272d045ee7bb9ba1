# F182: A query that was not percent-encoded UTF-8 named another key

A model acting as an independent tester suspected it, and a test confirmed it. `?key=caf%E9` looked up the key with U+FFFD in that position, and unescaped UTF-8 was read as Latin-1, so an existing key was not found.

## Cause

Netty's `QueryStringDecoder` replaces invalid sequences and passes unescaped bytes through as characters.

## Fix

`RequestTarget` refuses a URI that is not UTF-8 with 400, and escapes the other bytes above ASCII before decoding.

## Test

`ConnectionTest.refusesAQueryThatIsNotUtf8` and `decodesUnescapedBytesOfAQueryAsUtf8`.
