# One metrics library

## Problem

The node used the Prometheus client library, while the gateway formatted its own text, and `/metrics` concatenated the two. The
gateway records one result and one duration per transfer, so its recording cost matters.

## Options

A loop of 10 M results and durations per thread, four runs each, on a 32-core host with other work. It is not a JMH benchmark.

| Recording | 1 thread, ns | 4 threads, ns |
|---|---|---|
| The library's `Counter` and classic `Histogram`, without exemplars | 49 to 53 | 128 to 139 |
| `LongAdder`s, converted to the library's snapshots at a scrape | 27 to 29 | 33 to 39 |

## Decision

The gateway keeps its adders, and the library builds and formats every metric. Names, labels and buckets are unchanged. Counters and
gauges of the gateway now print as `1.0` instead of `1`, as the node's always did.
