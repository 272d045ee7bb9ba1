# F200: An unreadable backup object got no new base

Found by a model acting as an independent tester. One log object failed its reads with EIO, or had a damaged key id and salt. After 720 s there was no new base, and `restore` failed while `archive status` printed a current cut. Release 0.3.0 wrote a base after 48 s.

## Cause

`MonitoredStore` counted the scrub's failed read against the node. The uploader's role moved before the third attempt or the base, and the next uploader began its scan again.

## Fix

After a failed read, `ReadDiagnosis` tests whether only that object fails: most markers must be readable, and six attempts must fail in alternation with successful reads of as many bytes from a large sibling. The error is then an `ObjectDamagedException`, which leaves the node's access unchanged. An outage, a path that fails large downloads, and a key that only this node lacks still move the role.
A read error of a directory now names its object.

The cost is two listings, a read of each marker and up to 15 reads after a failure, and one listing in an outage. An object that is denied to only one node can cause a needless upload. If the three largest of the first 100 siblings fail too, or an object above 1,200 bytes has no sibling of half the range's size or 64 KiB, the failure counts as the node's.

The first version also repeated reads that had timed out, and accepted a sibling of any size. On a real cluster, a site that lost all large responses then kept its role for over 70 s, which the script of F37 showed.

## Second attempt

Another such tester showed that a base's largest part, or a log object among small ones, has no such sibling, and still got no new base. The backup's scrub now reads without monitoring, as in 0.3.0.
The cost is that a node whose downloads fail can upload needless bases until the read-back of a segment moves its role. Both cases got a new base and restored on a real cluster; this change has no automated test.

A segment of the history without such a sibling still counts as the node's fault.

## Test

`MonitoredStoreTest.keepsItsAccessAndReportsDamageIfOnlyOneObjectIsUnreadable` and `reportsDamageOfAKeyIdAndItsSalt`. Its `reportsNoDamage` tests cover the faults that are the node's.
`keepsItsAccessAndReportsDamageIfAnUnreadableObjectHasOnlySmallSiblings` is expected to fail.
