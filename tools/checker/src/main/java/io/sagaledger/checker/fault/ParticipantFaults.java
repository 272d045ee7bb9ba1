package io.sagaledger.checker.fault;

import io.sagaledger.checker.workload.HttpApi;
import io.sagaledger.checker.workload.RunawayBank;
import io.sagaledger.checker.workload.RunawayBank.Flood;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Faults of a participant's own systems. */
record ParticipantFaults(FaultContext context, HttpApi api) {
    private static final int PAYER_COUNT = 4;
    private static final int ACCOUNT_QUOTA = 500;

    /** A new participant opens holds until its payers' shards refuse them, and accounts until its quota does. */
    void floodCluster() throws IOException, InterruptedException {
        RunawayBank bank = new RunawayBank(api, PAYER_COUNT);
        bank.putQuotas(Map.of("accounts", ACCOUNT_QUOTA));
        bank.startFloods(
                Flood.CREATE_HOLD, Flood.CREATE_HOLD, Flood.CREATE_HOLD, Flood.CREATE_ACCOUNT, Flood.LIST_HOLDS);
        try {
            context.waitForFaultDuration(FaultContext.LONG_FAULT, List.of());
        } finally {
            bank.stopFloods();
        }
        long accountCount = PAYER_COUNT + bank.getSuccessCount(Flood.CREATE_ACCOUNT);
        if (accountCount > ACCOUNT_QUOTA) {
            throw new IOException("account_count=%d exceeds quotas.accounts=%d".formatted(accountCount, ACCOUNT_QUOTA));
        }
        if (bank.verifyOpenHolds() == 0) {
            throw new IOException("the flood opened no hold");
        }
        bank.releaseHolds();
    }
}
