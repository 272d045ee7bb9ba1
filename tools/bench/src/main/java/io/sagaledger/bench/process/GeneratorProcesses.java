package io.sagaledger.bench.process;

import org.jspecify.annotations.Nullable;

/**
 * The other processes whose load ends up in one report with this one's.
 *
 * @param parent null unless another generator has started this one
 */
public record GeneratorProcesses(
        ChildGenerators children, @Nullable ParentLink parent) {}
