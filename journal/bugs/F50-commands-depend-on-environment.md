# F50: Three results depended on the process's environment

Found by a model acting as an independent tester. A Parquet export crashed if the temporary directory was mounted `noexec`. A read exited with 1 and corrupted its JSON if the
installation's volume was full. The `field` of an error had the digits of the node's locale.

## Cause

The Zstandard library unpacked native code into that directory. The JVM of the read also wrote the class archive, and reported that failure as its own.
Numbers were formatted in the default locale.

## Fix

Pages are compressed by aircompressor, which is Java and was already a dependency of Parquet. The read only lists its classes, and a second JVM, whose output and
exit code are discarded, writes the archive; that makes the first read of an installation slower. Both entry points set `Locale.ROOT`.

## Test

`DistributionIT.devClusterKeepsDataThroughFaultsAndRestart`, `LauncherIT.readSucceedsIfClassArchiveCannotBeWritten` and `formatsNumbersInEveryLocaleWithAsciiDigits`.
