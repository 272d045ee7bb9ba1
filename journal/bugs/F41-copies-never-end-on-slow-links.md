# F41: Snapshot copies and recoveries never end on a slow link

Found by a model acting as an independent tester.

## How it showed

An empty node never installed a snapshot of 6 MB at 3 Mbit/s, and a rebooted node never copied 2 MB of log at 2 Mbit/s. The documents require 0.5 Mbit/s.

## Cause

Both timed the duration of a reply instead of its progress.

- The downloader repeated every unanswered request after 500 ms. The copies queued ahead of the other chunks, and the eighth send ended the download.
- A recovery got its log in frames of 1 MiB. After 2 s without a complete frame the source counted as failed, the recovery chose a new nonce, and it dropped the
  frame when that arrived. Its retries also queued copies.

## Fix

A source answers in order, so the downloader repeats a request only after the reply to a later one. It sends a silent source a probe of one byte, which any release answers.
A source fails after 4 s without any reply, plus the time of one chunk at 0.25 Mbit/s. Exponential backoff was rejected without a trial, because it still queues
several copies of a chunk that takes 4 s.

Log slices start at 32 KiB and double while the next request comes within 400 ms. A source sends no copy of a slice that can still be in transit. One entry can have 256 KiB,
which outlasts the 2 s at any slice size, so a recovery also appends a late slice that continues its log.

## Cost

A source that dies during a snapshot copy is replaced after 12 s instead of 4 s. A recovery takes five more round trips to reach slices of 1 MiB, and repeats a lost slice after up to 5 s.

## Tests

`SnapshotCopyTest.copiesEachChunkOnceOverASlowLink` and `RecoveryTest.copiesTheLogOverASlowLink`, both at 0.5 Mbit/s.

## A source that stays connected

A replica also asked the same peer again after each failed snapshot, so one whose reads hung was never replaced. The connected peers now take turns
(`RecoveryTest.requestsSnapshotFromAnotherPeerAfterItsSourceFails`).
