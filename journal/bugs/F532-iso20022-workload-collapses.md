# F532: `scheme` with ISO 20022 collapses with 1,000 banks

It is open, its cause is unknown, and it has no test.

Two runs of `bench --workload scheme --protocol iso20022` with 1,000 banks, each on a quiet 32-core host, were overloaded from the first seconds of their warm-up to 20,000 and 30,000/s. In one, about 5,000/s finished, and the generator was over 3 s behind.
Both were stopped before their checks, so **it is not known whether they had violations**.

With 200 banks on 20 cores, 15,000/s had a p99 of 544 ms. JSON with IBANs and 1,000 banks had 533 ms at 30,000/s.

The generator is the first suspect: it opens about 5,000 TLS connections for verdicts only when the load starts (`SchemeDriver.openMessageStream`). That does not explain why the run never recovered.
