# T4: Tests that CI skips

Found by a model that reviewed the checks.

## The sync test

`LocalFilesTest.leavesNoDirtyPageAfterWritingWitnessMarkToDisk` skipped itself if the temporary directory was on tmpfs, where pages stay dirty. It now uses the module's `target` directory, and fails instead of skipping if `CI` is set.

## The denied directory

`DirectoryObjectStoreTest` skipped its case of a denied directory as root. On Linux it now runs in a thread that has dropped its capabilities.

## `ReleasedBinariesTest` stays outside CI

- It builds 0.3.0 from the Git history, which a shallow clone lacks. It would then skip itself, or fail a correct commit.
- That build and the case's more than twenty restarts run one after another, in the module that already takes longest.
- It requires that no operation fails and that transfers never stop for 30 s. It has not been run beside the suite's other clusters, so its reliability there is unknown.

CI covers the stored data and the logs of 0.3.0 through the [fixtures](../../docs/internals/compatibility.md), but no cluster of mixed binaries. Run `bin/test-upgrade` before each release.
