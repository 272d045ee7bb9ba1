# T3: The simulator accepts an unavailable archive without an outage

Found by a model that reviewed the checkers.

`ResponseChecker` accepted `ARCHIVE_UNAVAILABLE` at any time, so a read that failed or hung on a healthy archive broke no invariant.

`RecordingClient` now records whether a request to the archive failed, or a node's read threads were stalled, between an attempt's submission and that
response. The checker rejects the error otherwise. `ResponseCheckerTest.permitsAnUnavailableArchiveOnlyDuringItsFault` forges both cases.
