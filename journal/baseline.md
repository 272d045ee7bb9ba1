# Baseline

The tag `baseline` is commit `a3d163f`, the reference for the performance work. This page compares it with `e7a9048`.

## Method

The two builds ran alternately, three times each, on a quiet 32-core virtual machine (AMD EPYC): 15 nodes, the `wan` profile, and
each build's own defaults, link proxy and load generator.

    bin/sagaledger bench --workload transfers --accounts 1000000 --rate RATES \
        --warmup-s 18 --duration-s 8 --check-fraction 0.001 --output report.json

One run goes through all rates of its build, in the table's order, on one cluster. A cell lists runs 1, 2 and 3. Latencies are in
milliseconds, cores are those of all processes, and node CPU is in microseconds per transfer.

## Results

| Build | Rate | p50 | p99 | Cores | Node CPU |
|---|---|---|---|---|---|
| Baseline | 20,000 | 282, 267, 269 | 396, 375, 378 | 19.4, 19.5, 20.3 | 730, 710, 755 |
| Baseline | 60,000 | 279, 271, 275 | 392, 379, 385 | 22.6, 23.3, 22.8 | 293, 297, 296 |
| Baseline | 100,000 | 305, 286, 288 | 634, 436, 432 | 23.5, 24.2, 23.7 | 196, 196, 193 |
| Baseline | 130,000 | 298, 280, 279 | 418, 391, 390 | 23.0, 24.1, 23.8 | 144, 150, 147 |
| Baseline | 160,000 | 308, 288, 290 | 437, 402, 403 | 23.4, 24.3, 24.3 | 123, 125, 125 |
| Baseline | 200,000 | 400, 308, 316 | 891, 446, 529 | 24.9, 24.7, 24.9 | 104, 103, 104 |
| `e7a9048` | 20,000 | 271, 272, 267 | 381, 383, 377 | 20.6, 20.2, 20.2 | 787, 779, 759 |
| `e7a9048` | 60,000 | 276, 280, 274 | 389, 409, 388 | 23.1, 22.6, 22.7 | 307, 303, 298 |
| `e7a9048` | 100,000 | 277, 279, 273 | 387, 391, 383 | 23.1, 22.7, 22.9 | 183, 180, 180 |
| `e7a9048` | 200,000 | 295, 290, 289 | 408, 403, 402 | 23.7, 23.0, 23.4 | 97, 93, 94 |
| `e7a9048` | 250,000 | 315, 299, 297 | 436, 413, 410 | 24.0, 23.4, 23.5 | 79, 76, 76 |
| `e7a9048` | 300,000 | 321, 309, 314 | 439, 424, 428 | 24.2, 23.7, 23.7 | 67, 65, 65 |

No run had a violation. The only misses were 716 refusals at 200,000/s in the baseline's first run. The virtual CPUs waited for the
hypervisor for a total of 224, 8 and 45 s in the baseline's runs, and 31, 67 and 10 s in the others.

| | Baseline | `e7a9048` |
|---|---|---|
| Highest tested rate with p99 <= 500 ms | 160,000; 200,000; 160,000 | 300,000; 300,000; 300,000 |
| Highest tested rate | 200,000 | 300,000 |

## Interpretation

- Up to 60,000/s the later build improves neither latency nor CPU. At 20,000/s its nodes use slightly more CPU.
- The gain is at high rates: 1.9 times the baseline's median highest rate, and 1.5 times that of its least disturbed run. That run
  and all three of `e7a9048` met the target at their last rate, so their limits were not reached and the ratios are approximate.
- An 8 s window can fall between periodic work such as checkpoints, and this workload has few accounts and no reads. These figures
  are not sustained rates: `peak` with 40 M accounts [misses the target at 300,000/s](trade-offs.md#peak-workload-with-40-m-accounts).

## After the full-size work

The same method, with `e09dd28` as the later build. The first pair lost about half of its cores to the hypervisor, and both builds
refused requests at every rate. The table has the second and third pairs, which had no miss. No run had a violation.

| Build | Rate | p50 | p99 | Node CPU | Most cores in I/O wait |
|---|---|---|---|---|---|
| Baseline | 100,000 | 282, 278 | 393, 388 | 180, 184 | |
| Baseline | 160,000 | 301, 285 | 472, 398 | 123, 126 | |
| Baseline | 200,000 | 323, 292 | 620, 408 | 98, 101 | |
| `e09dd28` | 200,000 | 297, 293 | 411, 406 | 89, 94 | 3.4, 2.8 |
| `e09dd28` | 350,000 | 340, 337 | 463, 462 | 53, 56 | 1.9, 1.8 |
| `e09dd28` | 400,000 | 569, 709 | 949, 1,191 | 46, 51 | 6.8, 5.6 |
| `e09dd28` | 450,000 | 383, 692 | 1,097, 1,747 | 47, 53 | 5.5, 6.1 |

At the one common rate the later build needs 8% less node CPU. The baseline was not offered more than 200,000/s and held that once, so
its limit is again unknown. From 400,000/s the later build waits for the disk while a quarter of the cores are unused.
