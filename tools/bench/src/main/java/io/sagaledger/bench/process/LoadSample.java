package io.sagaledger.bench.process;

import io.sagaledger.bench.metrics.Metrics;
import java.io.Serializable;

/**
 * One second of a generator's load.
 *
 * @param finished true once every request of the generator has its answer
 */
public record LoadSample(Metrics metrics, boolean finished) implements Serializable {}
