# What the fixes of 0.4.0 cost

Each [bug's file](bugs/README.md) has the cost of its own fix. This run compared 0.3.0 with commit 5d1bb9ad, which has most of them, three times in turn on one 32-core virtual machine:

```sh
bin/sagaledger bench --workload peak --accounts 1000000 --rate 60000 --duration-s 40
```

| Median (range) | 0.3.0 | 5d1bb9ad |
|---|---|---|
| p50, ms | 333 (294 to 347) | 301 (298 to 303) |
| p99, ms | 469 (407 to 511) | 414 (414 to 433) |
| CPU seconds of the whole command | 1,979 (1,947 to 2,106) | 2,040 (2,039 to 2,139) |
| Bytes written per transfer and replica | 616 (561 to 673) | 718 (711 to 965) |

No run had a failed request or a violation. The two slow runs of 0.3.0 had 9 to 10 cores of CPU steal, and the other four had 4 to 5, so the latencies show no gain.
The additional writes are unexplained; the retained bytes were 83 to 84 in both.

The same comparison with the fixes up to F129:

| Median (range) | 0.3.0 | With the fixes |
|---|---|---|
| p50, ms | 287 (286 to 317) | 286 (282 to 286) |
| p99, ms | 403 (397 to 430) | 396 (392 to 398) |
| CPU seconds of the whole command | 2,211 (2,036 to 2,327) | 2,233 (2,181 to 2,279) |
| Bytes written per transfer and replica | 672 (439 to 1,068) | 739 (451 to 808) |

Again no run had a failed request or a violation. The bytes written vary by a factor of 2.4 on 0.3.0 alone, so neither comparison shows whether they have changed.

At 280,000/s, with `--accounts 8000000 --duration-s 30` and the fixes up to F167:

| Median (range) | 0.3.0 | With the fixes |
|---|---|---|
| p50, ms | 345 (340 to 506) | 352 (346 to 499) |
| p99, ms | 464 (458 to 877) | 488 (466 to 873) |
| CPU per transfer, µs | 84.4 (82.1 to 84.9) | 85.3 (84.2 to 87.5) |
| Bytes written per transfer and replica | 167 (160 to 167) | 165 (160 to 166) |

The first run of each had 1 to 2 cores of CPU steal, and the others none. In that run the fixed build refused 47,735 requests during the warm-up, and 0.3.0 none. No other request failed, and no run had a violation.

## Faults and floods

One run each of 0.3.0 and commit 4374c521, which has the changes to admission, health and congestion control, with `--accounts 8000000 --check-fraction 0.002`. No run had a violation, or a miss outside the flood.

| `bench --workload` | p99, ms | Maximum, ms |
|---|---|---|
| `peak --rate 60000 --duration-s 50 --fault 10:kill:s2 --fault 22:restart:s2` | Not comparable: 7.7 and 4.7 cores of steal | |
| `noisy-neighbor --rate 60000 --duration-s 25`, the other participants | 495 to 477 | 658 to 643 |
| `storm --rate 72000 --duration-s 42` | 766 to 792 | 1,856 to 1,819 |
| `zombie --rate 72000 --duration-s 36`, acknowledgements | 794 to 942 | 2,034 to 2,125 |
| `peak --rate 60000 --duration-s 50 --fault 10:delay=200:s2 --fault 30:heal` | 901 to 1,326 | 2,461 to 4,771 |

The last row's loss is in the first four seconds of the delay. Its likely cause, which was not isolated, is that [K15](bugs/K15-collapse-on-full-links.md)'s fix recognizes a longer route later.

The first four rows ran once more on e204ff02, after the last change to admission ([F252](bugs/F252-gateway-admits-freeze-as-new-write.md)), without CPU steal. None had a miss or a violation.

| Workload | p99, ms | Maximum, ms |
|---|---|---|
| `peak` through a site's loss and return | 440 | 1,253 |
| `noisy-neighbor` | 465 | 667 |
| `storm` | 761 | 1,778 |
| `zombie` | 899 | 2,238 |

A payroll of 1 M lines from one payer, on 5 x 1 nodes with 20 shards and `wan` delays, completed without a refusal in 5.6 s as a stream, and in 5.1 s with a `Content-Length` of 71 MB.
A second bank's 10 transfers/s all completed, within 0.30 s.
