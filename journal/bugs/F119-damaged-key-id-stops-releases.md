# F119: A segment with a damaged key id was never uploaded again

It was found by a model acting as an independent tester. One bit of the key id in an encrypted segment changed before its release. The segment was not uploaded again, and no later history left the nodes.

## Cause

`EncryptedObjectStore` reported every unknown key id as a plain `IOException`, which callers treat as an outage, because the key file may only lack the key.

## Fix

It tries the block with the id of each key in the file. If one authenticates it, the id is damaged, and the error is an `ObjectDamagedException`. A missing key is still no loss.
The cost is one decryption per key after such a failure. A block whose key id and other bytes are both damaged, with its magic bytes intact, still cannot be told from one with a missing key.

## Test

`EncryptedObjectStoreTest.distinguishesADamagedKeyIdFromAMissingKey`.
