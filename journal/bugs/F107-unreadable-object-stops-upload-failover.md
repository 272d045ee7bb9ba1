# F107: One unreadable object could stop the failover of uploads

Suspected from the code by a model acting as an independent tester. It is confirmed by a test of the storage module, and was not run on a real cluster.

## Cause

Each failed read made its node `UNRELIABLE` for 5 minutes. Clients that requested one denied object at every site left no `HEALTHY` node to replace an uploader whose downloads fail.

## Fix

Reads for clients and for index builds no longer count. The probe, uploads, read-backs, merges and the scrub still do. They are what an uploader needs, and the scrub of an object runs on one node at a time.
A follower whose downloads fail now stays `HEALTHY` until it verifies a released segment or becomes the uploader.

Classifying the error was rejected: a denied or undecryptable object can be a fault of the object or of the node.

## Test

`ArchiveSelectionTest.keepsItsAccessAfterAClientHasReadAnUnreadableObject`.
