package io.sagaledger.replica.ownership;

import io.sagaledger.replica.endpoint.CallOwner;
import io.sagaledger.replica.endpoint.EndpointScheduler;
import io.sagaledger.replica.machine.EndpointCall;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineSettings;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the endpoint calls of one {@link Owner} through the disclosure gate to the scheduler. */
final class OwnerCalls implements CallOwner {
    private final Owner owner;
    private final OwnerPorts ports;
    private final EndpointScheduler endpoints;

    /** Takes the calls that the gate has held. */
    private final Consumer<EndpointCall> callSender;

    OwnerCalls(Owner owner, OwnerPorts ports, EndpointScheduler endpoints) {
        this.owner = owner;
        this.ports = ports;
        this.endpoints = endpoints;
        callSender = call -> endpoints.addNewCall(this, call);
    }

    void addNewCall(EndpointCall call) {
        if (!ports.gate().tryHoldCall(call, callSender)) {
            endpoints.addNewCall(this, call);
        }
    }

    /** Queues the calls that earlier owners left. */
    void resumeCalls() {
        endpoints.resumeCalls(
                this,
                ports.getMachine().listEndpointRequests().stream()
                        .filter(call -> !ports.gate().tryHoldCall(call, callSender))
                        .toList());
        ports.getMachine()
                .forEachNotice((participantId, endpointIndex, noticeId) ->
                        endpoints.resumeNotice(this, participantId, endpointIndex, noticeId));
    }

    @Override
    public @Nullable EndpointCall loadNotice(long noticeId) {
        EndpointCall notice = ports.getMachine().findNotice(noticeId);
        return notice == null || ports.gate().tryHoldCall(notice, callSender) ? null : notice;
    }

    @Override
    public long getEpoch() {
        return owner.getEpoch();
    }

    @Override
    public boolean isActive() {
        return owner.isActive();
    }

    @Override
    public boolean hasLease() {
        return owner.hasLease();
    }

    @Override
    public boolean isPending(EndpointCall call) {
        return ports.getMachine().isPending(call);
    }

    @Override
    public MachineSettings getSettings() {
        return ports.getMachine().getSettings();
    }

    @Override
    public int getFeatureLevel() {
        return ports.getMachine().getFeatureLevel();
    }

    @Override
    public void addInternalWrite(MachineRequest write) {
        owner.addInternalWrite(write);
    }
}
