# What the saga engine costs

The condition for the rebuilt core was a `peak` no slower than on `f2ea448`. Each row is one run of `peak --rate 60000,200000` with 40 M
accounts on a quiet 32-core host, reading back 1%. The first pair measured 25 s per rate, and the second 15 s on another host. No run had a miss, a
violation or an owner change.

| Build | 60,000/s: p50 / p99 / p99.9, ms | Node CPU per saga | 200,000/s | Node CPU per saga | Steal |
|---|---|---|---|---|---|
| `f2ea448` | 291 / 404 / 435 | 288 µs | 334 / 453 / 489 | 93.0 µs | 2.2, 0.6 |
| `b78bac2`, the engine | 282 / 392 / 419 | 305 µs | 331 / 447 / 479 | 99.1 µs | 0.1, 0.0 |
| `f2ea448` | 279 / 388 / 415 | 302 µs | 324 / 440 / 472 | 97.6 µs | 0.1, 0.1 |
| With sessions and [their fix](carrier-skew.md) | 278 / 389 / 416 | 320 µs | 325 / 441 / 471 | 99.7 µs | 0.0, 0.0 |

Latency is unchanged. CPU is 6% higher at 60,000/s and 2 to 7% at 200,000/s. That includes `resolve_payee`, which moves a hold's
acknowledgement from a p50 of 122 to 278 ms. Two pairs are fewer than the three that the method requires.

## Profile

Flight recordings of five nodes at 40,000/s on a busy host had 9,773 samples instead of 9,102, and equal allocation (25 GB).

| Method, with its callees | Before | After |
|---|---|---|
| Applying an entry | 4,092 | 4,767 |
| Of that, writes | 1,012 | 1,412 |
| Of that, messages | 1,435 | 1,733 |
| A batch's input in the gateway | 501 | 670 |
| Hashing keys, own time | 144 | 144 |
| `CodeTable.get`, own time | | 162 |
| `IdempotencyKeys.isPortable`, own time | | 62 |

No single suspect stands out: `DemandMeter`, the memory budget, the capacity reports and the usage counters each have under 0.5% of own time.
`CodeTable` now stores `Coded[]`, which avoids a cast to an interface; its gain was not measured. `ApplyBenchmark` had medians of about 3.2 and
3.7 µs, but the host was saturated and the ranges overlap. Hashing a key once was not built; it can gain at most 1%.

## Three pairs on the finished build

`peak --rate 60000,200000 --warmup-s 20 --duration-s 30 --check-fraction 0.01`, alternately. No run had a miss or a violation.

| Build | 60,000/s: p50 / p99 / p99.9 | CPU | 200,000/s | CPU | Steal |
|---|---|---|---|---|---|
| `f2ea448` | 295 / 407 / 437 | 283 µs | 337 / 455 / 489 | 93.8 µs | 3.3, 0.5 |
| `24d7f1d` | 297 / 412 / 446 | 303 µs | 372 / 498 / 536 | 98.3 µs | 1.9, 0.6 |
| `f2ea448` | 279 / 388 / 414 | 286 µs | 312 / 427 / 459 | 93.4 µs | 0, 0 |
| `24d7f1d` | 285 / 395 / 422 | 342 µs | 357 / 474 / 508 | 104.5 µs | 0, 0 |
| `f2ea448` | 292 / 447 / 506 | 291 µs | 310 / 424 / 452 | 96.8 µs | 0, 0 |
| `24d7f1d` | 278 / 388 / 415 | 327 µs | 336 / 454 / 487 | 100.7 µs | 0, 0 |

These contradict the two pairs above at 200,000/s: p99 is 30 to 46 ms higher in every pair. The median CPU is 14% higher at 60,000/s and 7%
at 200,000/s. The engine alone (`b78bac2`) had no higher latency, so the peer sessions or the later admission changes are the suspects. That
was not isolated.
