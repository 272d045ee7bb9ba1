package io.sagaledger.replica;

import io.sagaledger.consensus.ConsensusCommands;
import java.lang.reflect.Proxy;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The collaborators of a worker on node 0. They ignore its output. */
final class Stubs {
    static final HostConfig CONFIG = new HostConfig(
            0,
            0,
            1,
            1,
            HostConfig.DEFAULT_ENTRY_INTERVAL_NANOS,
            HostConfig.DEFAULT_CHECKPOINT_LOG_BYTES,
            HostConfig.DEFAULT_MAX_IN_FLIGHT_SAGAS,
            HostConfig.DEFAULT_MIN_WRITE_WINDOW);

    private Stubs() {}

    static HostEnvironment createEnvironment(LongSupplier nanoClock) {
        ConsensusCommands consensus = createStub(ConsensusCommands.class, (_, _) -> null);
        return createStub(HostEnvironment.class, (method, _) -> switch (method) {
            case "getNanoTime" -> nanoClock.getAsLong();
            case "getConsensus" -> consensus;
            default -> null;
        });
    }

    /** Returns an empty store that passes the {@code onDurable} callback of each checkpoint to {@code onCheckpoint}. */
    static ShardStore createStore(Consumer<Runnable> onCheckpoint) {
        return createStub(ShardStore.class, (method, arguments) -> switch (method) {
            case "writeCheckpoint" -> {
                onCheckpoint.accept((Runnable) arguments[2]);
                yield null;
            }
            case "readHistory" -> {
                runRead(arguments);
                yield null;
            }
            case "isCheckpointDamaged" -> false;
            case "getNextOffset" -> 1L;
            default -> null;
        });
    }

    @SuppressWarnings("unchecked")
    private static void runRead(Object[] arguments) {
        ((Consumer<Object>) arguments[1]).accept(((Function<Object, Object>) arguments[0]).apply(null));
    }

    private static <T> T createStub(Class<T> type, BiFunction<String, Object[], Object> handler) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> handler.apply(method.getName(), arguments)));
    }
}
