# F280: A bucket with Object Lock refused every upload

Found by a model that derived inputs from other systems' bug reports.

**Cause.** S3 requires a checksum header on an upload that gets a retention period. The client sent none, because many compatible servers lack the SDK's trailing checksums.

**Fix.** Every upload has `Content-MD5`, which all of them accept, and which also detects damage in transit. It costs a second read and encryption of the content.

**The markers.** Each node rewrote its marker at every probe, 8,640 times a day, and a versioned bucket keeps each write. A probe now writes only after a start, after a failed request, or if the node cannot read its own marker.
So a node that only loses its permission to write counts as healthy until its first upload fails, and then stays unreachable until a marker is written again. A periodic write would notice that earlier, but any period piles up versions.

**Tests.** `S3InputTest.uploadsToABucketThatRequiresAChecksum`, against a mock with that rule, and `MonitoredStoreTest.writesItsMarkerOnlyIfThatIsLostOrTheStoreHasFailed`. No real bucket with Object Lock was tried.
