package io.sagaledger.server.timing;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The kinds of a node's threads, which their names tell apart. */
public enum ThreadKind {
    API(ThreadState.SENDING, "api-"),
    /** The workers, consensus and the peer sockets. */
    CYCLE(ThreadState.SENDING, "cycle-", "worker-"),
    WAL(ThreadState.SYNCING, "wal"),
    STORAGE(ThreadState.SYNCING, "storage-"),
    APPROVAL(ThreadState.SENDING, "approval-"),
    COMPILER(ThreadState.COMPUTING, "C1 Compiler", "C2 Compiler"),
    COLLECTOR(ThreadState.COMPUTING, "GC Thread", "G1 ", "VM Thread"),
    OTHER(ThreadState.COMPUTING, "");

    private final ThreadState kernelState;

    @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
    private final List<String> namePrefixes;

    ThreadKind(ThreadState kernelState, String... namePrefixes) {
        this.kernelState = kernelState;
        this.namePrefixes = List.of(namePrefixes);
    }

    public static ThreadKind fromThreadName(String name) {
        return Stream.of(values())
                .filter(kind -> kind.namePrefixes.stream().anyMatch(name::startsWith))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the state that the time of these threads in the kernel counts as. */
    ThreadState getKernelState() {
        return kernelState;
    }

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
