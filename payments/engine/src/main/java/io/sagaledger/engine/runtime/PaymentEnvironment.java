package io.sagaledger.engine.runtime;

import io.sagaledger.model.Settings;
import io.sagaledger.replica.HostEnvironment;
import io.sagaledger.replica.machine.MachineSettings;

/** The outputs of a shard worker in the terms of payments: endpoint calls are approvals, whose verdicts become writes. */
public interface PaymentEnvironment extends HostEnvironment {
    @Override
    ApprovalSender getEndpointSender();

    /** Reports settings that a local replica has applied. Versions from different replicas can repeat or decrease. */
    void onSettings(Settings settings);

    @Override
    default void onSettings(MachineSettings settings) {
        onSettings((Settings) settings);
    }
}
