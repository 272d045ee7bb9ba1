# F120: A self-contained full backup was refused without the key file

It was found by a model acting as an independent tester. A segment had been uploaded and none had left the nodes, and `restore --backup` demanded `--key-file`.

## Cause

`ClusterRestorer.checkKeyFile` tested whether the catalog has any segment, not whether one is released.

## Fix

It tests for released pages. Without a key file, the restored catalog omits the unreleased segments, which the new cluster's key cannot read. The backup has their pages, and
the new cluster uploads them under its own id, as after any restore.

The new cluster shares the source's archive under another key. On a real cluster, `archive reencrypt` therefore exited with 1 and named an object of the source, as it does for any clusters with different keys. Once the source's objects were removed, it
exited with 0, and retries and a restore worked with only the new key. Skipping objects with an unknown key would be unsafe, because a key file that lacks a line looks the same.

## Test

`BackupTest.needsTheKeyFileOnlyForReleasedHistory`.
