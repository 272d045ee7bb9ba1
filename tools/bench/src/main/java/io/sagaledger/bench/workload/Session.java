package io.sagaledger.bench.workload;

import io.sagaledger.bench.client.FailoverClient;
import io.sagaledger.bench.load.Recorder;

/** What the operations of one worker use: its sagas, its participant's client and its metrics. */
record Session(SagaRegistry sagas, FailoverClient client, Recorder recorder) {}
