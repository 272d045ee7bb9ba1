package io.sagaledger.bench.process;

import java.io.Serializable;
import java.util.Map;

/** What a child generator adds to its parent's report after the checks. */
public record ChildResult(Map<String, Long> missCauses, long keyCount, long accountCount, int descriptorPercent)
        implements Serializable {}
