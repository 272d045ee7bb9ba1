# F186: The command line refused some values and dropped repeated metadata

A model acting as an independent tester suspected it, and a test confirmed it. A value that starts with `-h` or `-V`, as a base64url key can, was refused even as `--key=-Vabc`. Of two `--metadata` pairs with one key, the first was dropped, where the API answers 400.

## Cause

picocli takes such a value for a cluster of short options, and overwrites the entries of a map.

## Fix

`OptionValues` lets options take such values, and refuses a repeated key. It still refuses `--key --json`, where an empty shell variable would otherwise give different payments one key.
`bench` keeps the old rule, because `--merge` would consume all later options.

## Test

`RootCommandTest`.

## A regression

A model acting as an independent tester showed that `--directory --no-tls` created a cluster in `./--no-tls`. A negated option is refused as a value too, which `RootCommandTest.refusesAMissingValueOrARepeatedKey` shows.
