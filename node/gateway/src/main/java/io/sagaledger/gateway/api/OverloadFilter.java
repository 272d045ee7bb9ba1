package io.sagaledger.gateway.api;

import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.operation.Operation;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses the {@link Backend#getRefusedFraction} of new operations, where possible before they are parsed. */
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
        if (backend.getRefusedFraction() == 0) {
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
    boolean shouldRefuse(Operation operation) {
        double admittedFraction = 1 - backend.getRefusedFraction();
        return admittedFraction < 1
                && ThreadLocalRandom.current().nextDouble() >= computeAdmissionProbability(operation, admittedFraction);
    }

    private static double computeAdmissionProbability(Operation operation, double admittedFraction) {
        return switch (operation.spec().workClass()) {
            case NEW_WRITE -> admittedFraction;
            // Refused clients poll, and their polls would displace transfers.
            case READ, CUT -> admittedFraction * admittedFraction;
            default -> 1;
        };
    }
}
