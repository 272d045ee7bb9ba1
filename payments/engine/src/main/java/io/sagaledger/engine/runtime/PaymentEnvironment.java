package io.sagaledger.engine.runtime;

import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.replica.EndpointBatch;
import io.sagaledger.replica.HostEnvironment;
import io.sagaledger.replica.machine.MachineSettings;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** The outputs of a shard worker in the terms of payments: endpoint calls are approvals, whose verdicts become writes. */
public interface PaymentEnvironment extends HostEnvironment {
    /** Posts a batch and later runs exactly one callback, within a bounded time: {@code onVerdicts} after a successful response. */
    void postApprovals(
            ApprovalBatch batch,
            Consumer<Map<TransferId, ApprovalBatch.Answer>> onVerdicts,
            Consumer<EndpointBatch.Failure> onFailure);

    /** Reports settings that a local replica has applied. Versions from different replicas can repeat or decrease. */
    void onSettings(Settings settings);

    @Override
    default void onSettings(MachineSettings settings) {
        onSettings((Settings) settings);
    }

    @Override
    default void postCalls(
            EndpointBatch calls,
            Consumer<Function<EndpointBatch.Line, EndpointBatch.Outcome>> onResponse,
            Consumer<EndpointBatch.Failure> onFailure) {
        ApprovalBatch batch = ApprovalMapper.createBatch(calls);
        Consumer<Map<TransferId, ApprovalBatch.Answer>> onVerdicts =
                verdicts -> onResponse.accept(line -> ApprovalMapper.mapVerdict(line, verdicts));
        if (batch == null) {
            // The endpoint was removed: nobody is left to notify, and undecided sagas wait for a verdict or their
            // deadline.
            onVerdicts.accept(Map.of());
        } else {
            postApprovals(batch, onVerdicts, onFailure);
        }
    }
}
