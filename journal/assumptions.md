# Assumptions about the platform

## The operating system

The simulated disk implements what we believe about Linux, so it cannot find a wrong belief. These were compared with excerpts of the
sources named. None was tested with a real power failure.

| Assumption | Source | Result |
|---|---|---|
| `FileChannel.force(false)` is `fdatasync` | Quoted source of OpenJDK's `force0`, from releases before 25 | Holds. The Javadoc promises only file content, and only on a local device. |
| `fdatasync` makes a new size durable, after an append or a truncation | fsync(2) | Holds: it flushes the metadata needed to read the data, and the page names `st_size`. |
| `fdatasync` suffices for a preallocated WAL file | fsync(2) | Holds. The files are filled with written zeros, so an overwrite changes only timestamps. |
| A new or renamed file needs an `fsync` of its directory | fsync(2) | Holds, but two places omitted it: a witness on a disk, and missing ancestors of a data directory. **Fixed.** |
| `rename` replaces atomically and leaves open descriptors usable | rename(2) | Holds between processes. The excerpt says nothing about a crash; if the checkpoint is then lost or damaged, the replica gets a snapshot. |
| A failed sync must not be retried | PostgreSQL's fsync reports (EnterpriseDB knowledge base) | Holds: Linux does not write the pages again. The node stops, and rewrites the unwitnessed batch at its next start. Kernels before 4.13 can lose the error. |
| `MappedByteBuffer.force` makes the witness durable | Its Javadoc | Holds on a local device. |
| A mapped witness can always be written | Firebird issue 8048, Camunda issue 6504 | Wrong: extending a file allocates nothing, and a full tmpfs then raises SIGBUS. **Fixed** by writing the file before mapping it. |
| `/dev/shm` lasts until a reboot | PostgreSQL manual, "systemd RemoveIPC" | Only for system users: logind can remove another user's shared memory at logout. The node then starts as `REBOOTED`, which is safe. |
| The directory lock lasts until its channel is closed | `FileLock` Javadoc | Wrong: closing any channel of the file can release it, and a refused second attempt in the same JVM did close one. **Fixed** by not opening the file again. |
| The lock lasts although nothing keeps its `FileLock` | `FileLockTable` of JDK 25 | Holds: the channel's table has a strong reference. |
| A signal does not fail or skip a sync | `FileChannelImpl` of JDK 25 | Holds: it repeats the call after `EINTR`. `LocalFile` repeats short reads and writes. |
| No interrupt closes a data file | Every `interrupt`, `shutdownNow` and `cancel(true)` in this project | Holds for this project's own calls, but not for the [S3 client](#the-archive). It must stay so, because a failed read counts as damage, and a damaged checkpoint is deleted. |
| `ATOMIC_MOVE` replaces its target | `UnixFileSystem` of JDK 25 | Holds: it is one `rename`, with no fallback to a copy. The Javadoc leaves replacement open. |
| A failed sync of the witness stops the node | `MappedMemoryUtils` of JDK 25 | Holds: it throws `UncheckedIOException`, which `TaskScope` treats as fatal. |
| `Files.getFileStore` names the file system of a path | `LinuxFileStore` of JDK 25 | Not for stacked mounts: it returns the lowest. A disk mounted exactly over a tmpfs mount point would get an unsynced witness. **Fixed** by syncing on every file system. |
| The files of `init` are durable when it exits | fsync(2), as above | Wrong: certificates and the renames of `cluster.json` and the configuration were not synced. **Fixed**, without a test. |

One assumption is not needed: that a torn write spares the rest of its block. WAL batches are padded to 4 KiB. History pages are 1 KiB,
so a torn append can damage synced pages next to it; these fail their checksums and are copied from a peer.

## The archive

The sources are those of `sdk-core` 2.59.7 and the S3 API reference. The sources of the SDK's `s3` and `apache5-client` modules were not available, and
only SeaweedFS was tested.

| Assumption | Source | Result |
|---|---|---|
| A timeout only fails its request | `SyncTimeoutTask` | Wrong: it interrupts the thread. An upload reads history through the `FileChannel` that serves all reads, and the interrupt closed it. **Fixed** by reading the content on another thread. |
| `apiCallTimeout` bounds a download | `ClientOverrideConfiguration`, `ResponseInputStream` | Only until the stream is returned. After that the socket timeout bounds each read, and `ArchiveReads` has its own deadline. |
| Closing a response is cheap | `ResponseInputStream` | Not with the Apache client, which reads the rest first. Reads ask for exact ranges, so little is left. |
| An upload with a wrong `size` fails | `RequestBody`, and a test with and without TLS | Only if the content is shorter. Longer content is truncated silently; history is read back, and other objects end with a checksum or are listed in a manifest. |
| Listings are sorted and support `StartAfter` | ListObjectsV2 | Not in directory buckets, which refuse path-style requests anyway. **Documented.** |
| The client verifies the server's certificate | A test | Holds. It ignored `AWS_CA_BUNDLE`, which a private store needs. **Added.** |

The first S3 test waits about 13 s because SeaweedFS answers `master is warming up` for 15 s after its start.

## Netty

These were compared with Netty's source: those marked * at the tag `netty-4.2.21.Final`, which the build uses, and the others at commit
`5d67df637d` of the same branch, shortly after 4.2.22. They were read, not tested one by one.

| Assumption | Source | Result |
|---|---|---|
| The buffer of `onDataRead` belongs to the codec | `Http2FrameListener` | Holds. `Exchange` queues a retained slice and releases only that. |
| A retained slice keeps its content | `ByteToMessageDecoder`* | Holds: the decoder compacts its buffer only at a reference count of 1, and otherwise grows it by copying. |
| `writeData` takes the buffer even if it fails | `DefaultHttp2ConnectionEncoder`* | Holds for a closed or unknown stream: it releases the buffer and fails the promise. |
| `SimpleChannelInboundHandler` releases its input after an exception | That class | Holds. `FrameDecoder` copies what it keeps. |
| Returning only the padding from `onDataRead` applies backpressure | `Http2FrameListener` | Holds; the rest is returned with `consumeBytes`. |
| `consumeBytes` is harmless after the stream closed | `DefaultHttp2LocalFlowController`* | Holds: closing returns the unconsumed bytes, and later calls are ignored. |
| Paused streams do not block the others until they fill the connection window | `DefaultHttp2LocalFlowController`* | Only up to half of it, because a window is refilled once half is consumed. That is 16 paused batches, not 32. Now stated in the code and the API page. |
| The stream limit must be set by hand until the client acknowledges the settings | `AbstractHttp2ConnectionHandlerBuilder`* | Wrong: the builder does it. **Removed** the redundant call. |
| Resetting the unread rest of a request never closes the connection | `Http2MaxRstFrameLimitEncoder`* | Holds. A server may send only 200 resets in 30 s, but `NO_ERROR` and `CANCEL` are not counted. |
| Oversized HTTP/2 headers get 431 | `Http2ConnectionHandler` | Holds where the decoder reports a stream error. |
| Turning auto-read off stops HTTP/1.1 input | `ByteToMessageDecoder`* | Nearly: a decoder that produced nothing reads again. The limit on the request head bounds that. |
| A flush inside a flush does nothing | `AbstractChannel.flush0` | Holds, which is why `OutboundLink` schedules its drain. |
| A failed write with a void promise is noticed | `VoidChannelPromise` | Holds: it reaches `exceptionCaught`, which closes the channel. |
| `QueryStringDecoder.path()` can be split at slashes | That class | Wrong: it has already decoded `%2F`. **Fixed** by splitting `rawPath()`. |
