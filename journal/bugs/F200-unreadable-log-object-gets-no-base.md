# F200: An unreadable backup object got no new base

Found by a model acting as an independent tester. One log object failed its reads with EIO, or had a damaged key id and salt. After 720 s there was no new base, and `restore` failed while `archive status` printed a current cut. Release 0.3.0 wrote a base after 48 s.

## Cause

`MonitoredStore` counted the scrub's failed read against the node. The uploader's role moved before the third attempt or the base, and the next uploader began its scan again.

## Fix

After a failed read, `ReadDiagnosis` tests whether only that object fails: most markers must be readable, and six attempts must fail in alternation with successful reads of as many bytes from a large sibling. The error is then an `ObjectDamagedException`, which leaves the node's access unchanged. An outage, a path that fails large downloads, and a key that only this node lacks still move the role.
A read error of a directory now names its object.

The cost is two listings, a read of each marker and up to 15 reads after a failure, and one listing in an outage. An object that is denied to only one node can cause a needless upload.

The first version also repeated reads that had timed out, and accepted a sibling of any size. On a real cluster, a site that lost all large responses then kept its role for over 70 s, which the script of F37 showed.

## Second attempt

Another such tester showed that a base's largest part, or a log object among small ones, has no such sibling, and still got no new base. The backup's scrub now reads without monitoring, as in 0.3.0.
The cost is that a node whose downloads fail can upload needless bases until the read-back of a segment moves its role. Both cases got a new base and restored on a real cluster.

## Third attempt

A segment of the history without a sibling of half the range's size or 64 KiB still counted as the node's fault, as did one whose three largest siblings failed too. It takes a fault inside the object, such as a bad sector: the read of the last page is small, and finds an object that fails as a whole.

`ReadDiagnosis` now uploads its own control object, `<cluster id>/controls/<size>`, whose size is the range's rounded up to a power of two. A path that fails large downloads fails that one too, so the role still moves.
One of the three smallest siblings must be readable. Otherwise a node that is denied the whole prefix would keep the role, and upload without end.

The cost is up to four more reads after a failure, and one upload of at most 8 MiB per size. The objects stay, because the scrub repeats a failed read every 2 s, and a bucket with versions would keep each deleted one.

On a real cluster, an S3 mock answered 500 to every range with one byte of a shard's only segment. The segment was uploaded again, and left the nodes after 19 s; before the fix it was still there after 80 s. The script of F37 still passes, also with connections that close instead of hanging.

## Test

`MonitoredStoreTest.keepsItsAccessAndReportsDamageIfOnlyOneObjectIsUnreadable` and `reportsDamageOfAKeyIdAndItsSalt`. Its `reportsNoDamage` tests cover the faults that are the node's.
`BackupRepairTest.uploadsABaseIfNoLogObjectOfAShardIsReadable` covers the second attempt. `MonitoredStoreTest.keepsItsAccessAndReportsDamageIfAnUnreadableObjectHasOnlySmallSiblings`, `reportsDamageIfTheOnlyLargeSiblingIsUnreadableToo` and `replacesAControlObjectOnlyIfItIsUnreadable` cover the third.
