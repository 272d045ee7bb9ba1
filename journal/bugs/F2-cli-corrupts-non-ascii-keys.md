# F2: The commands corrupted non-ASCII keys without a UTF-8 locale

Found by a model acting as an independent tester. Under cron's locale, `--key miete-müller` and `--key miete-möller` were one key, so the second command exited with 0 without paying.
A retry of a key that had been sent over HTTP paid again, and references were stored corrupted.

## Cause

The JVM decodes arguments in the locale's encoding, and replaces each other byte by U+FFFD.

## Fix

The launcher sets `LC_ALL=C.UTF-8` and UTF-8 output. `RootCommand` refuses an argument with U+FFFD, which covers invalid bytes and a system without that locale.
The cost: a script in Latin-1 is now refused, and a key that really has U+FFFD needs the HTTP API.

## Test

`LauncherIT.keepsNonAsciiKeyAndOutputWithoutUtf8Locale` and `refusesArgumentThatIsNotUtf8`.
