package io.sagaledger.replica.routing;

import io.sagaledger.codec.RecordTable;
import io.sagaledger.replica.machine.MachineRequest;
import io.sagaledger.replica.machine.MachineResponse;
import io.sagaledger.replica.machine.RequestRow;
import io.sagaledger.replica.machine.ResponseRow;
import io.sagaledger.replica.machine.Sharding;
import io.sagaledger.replica.machine.WriteLookup;
import org.jspecify.annotations.Nullable;

/** Routes a write once its {@link WriteLookup} has a result, or has failed at its first attempt. */
public final class LookupClient implements ClientSink {
    private static final int CLIENT = 0;
    private static final int REQUEST_ID = 1;
    private static final int STATE_WIDTH = 2;

    private final WriteLookup lookup;
    private final Sharding sharding;
    private final Router router;
    private final int ownClient;
    private final RecordTable waitingWrites = new RecordTable(STATE_WIDTH, RequestRow.CAPACITY);
    private final RequestRow workingRead = new RequestRow();
    private final RequestRow workingWrite = new RequestRow();
    private long lastLookupId;

    public LookupClient(WriteLookup lookup, Sharding sharding, Router router) {
        this.lookup = lookup;
        this.sharding = sharding;
        this.router = router;
        ownClient = router.addClient(this);
    }

    /** See {@link Router#routeRequest}. */
    public void routeRequest(RequestRow request, int client, long requestId) {
        if (!lookup.tryCreateRead(request, sharding, workingRead)) {
            router.routeRequest(request, client, requestId);
            return;
        }
        int slot = waitingWrites.addId(++lastLookupId);
        waitingWrites.set(slot, CLIENT, client);
        waitingWrites.set(slot, REQUEST_ID, requestId);
        waitingWrites.storeRecord(slot, request);
        workingRead.setSource(request.getSource());
        if (!router.tryRouteOnce(workingRead, ownClient, lastLookupId)) {
            routeWrite(lastLookupId, null);
        }
    }

    @Override
    public boolean needsFailover() {
        return false;
    }

    @Override
    public void sendRow(long lookupId, ResponseRow response) {
        routeWrite(lookupId, response);
    }

    @Override
    public void sendResponse(long lookupId, MachineRequest read, MachineResponse response) {
        routeWrite(lookupId, null);
    }

    private void routeWrite(long lookupId, @Nullable ResponseRow result) {
        int slot = waitingWrites.findSlot(lookupId);
        int client = waitingWrites.getInt(slot, CLIENT);
        long requestId = waitingWrites.get(slot, REQUEST_ID);
        waitingWrites.loadRecord(slot, workingWrite);
        waitingWrites.removeSlot(slot);
        if (result != null) {
            lookup.addResult(workingWrite, result);
        }
        router.routeRequest(workingWrite, client, requestId);
    }
}
