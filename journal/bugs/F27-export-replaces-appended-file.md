# F27: An export to /dev/stdout erased the file behind it

Found by a model acting as an independent tester. `export --output /dev/stdout >> FILE` replaced the earlier content of the file.

## Cause

`PartialFile` followed the link through `/proc/self/fd/1` to the file, and renamed the export over it.

## Fix

An output that resolves through a link in `/proc` is refused, as a pipe already was. Appending could not keep the promise that a file is complete or unchanged.

## Test

`LauncherIT.refusesToReplaceTheFileBehindStandardOutput`.
