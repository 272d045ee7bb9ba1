package io.sagaledger.gateway.api;

import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.replica.machine.Principal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the backend to admit each operation, where possible before they are parsed. */
record OverloadFilter(Backend backend) {
    private static final Operation[] FREQUENT_OPERATIONS = Stream.of(
                    "create_transfer", "get_transfer", "get_account", "create_hold")
            .map(Operation::getByBatchName)
            .toArray(Operation[]::new);
    private static final byte[][] LINE_PREFIXES = Arrays.stream(FREQUENT_OPERATIONS)
            .map(operation -> ("{\"op\":\"" + operation.route().batchName() + "\"").getBytes(StandardCharsets.US_ASCII))
            .toArray(byte[][]::new);

    /** Returns the operation with which a batch line starts, or null if it starts otherwise or nothing is being refused. */
    @Nullable
    Operation peekOperation(byte[] line, int length) {
        if (!backend.isLimiting()) {
            return null;
        }
        for (int index = 0; index < LINE_PREFIXES.length; index++) {
            byte[] prefix = LINE_PREFIXES[index];
            if (Arrays.equals(line, 0, Math.min(length, prefix.length), prefix, 0, prefix.length)) {
                return FREQUENT_OPERATIONS[index];
            }
        }
        return null;
    }

    /** Decides at random, so call it once per request. */
    boolean shouldRefuse(Principal principal, Operation operation) {
        return !backend.admitOperation(principal, operation.spec().workClass(), estimateCost(operation));
    }

    /** Returns the work of an operation in transfers. A page or a list costs about as much per element or shard as a transfer. */
    private static int estimateCost(Operation operation) {
        return switch (operation.route().resultShape()) {
            case NEW_TRANSFER, STORED_OBJECT, ACCOUNT -> 1;
            case ENTRY_PAGE, ACCOUNT_LIST, HOLD_PAGE, REPORT -> 50;
        };
    }
}
