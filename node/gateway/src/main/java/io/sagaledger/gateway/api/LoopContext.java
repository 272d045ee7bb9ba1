package io.sagaledger.gateway.api;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.sagaledger.gateway.http.FlushQueue;
import io.sagaledger.gateway.json.FieldParser;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.json.JsonOutput;
import io.sagaledger.gateway.json.ParticipantNames;
import io.sagaledger.gateway.operation.BackendClient;
import io.sagaledger.gateway.operation.GatewayContext;
import io.sagaledger.gateway.operation.OperationExecutor;
import java.util.concurrent.TimeUnit;

/** The state that is confined to one event loop. */
record LoopContext(
        GatewayContext gateway,
        EventExecutor eventLoop,
        FlushQueue flushQueue,
        BackendClient backendClient,
        Authenticator authenticator,

        OperationExecutor executor,
        FieldParser parser,
        Fields fields,
        JsonOutput output,
        Responder responder) {
    static LoopContext create(GatewayContext gateway, EventExecutor eventLoop, FlushQueue flushQueue) {
        BackendClient client = new BackendClient(gateway, eventLoop, flushQueue);

        ParticipantNames participantNames = new ParticipantNames(gateway.settings()::getNewest);
        JsonOutput output = new JsonOutput(participantNames);
        return new LoopContext(
                gateway,
                eventLoop,
                flushQueue,
                client,
                new Authenticator(gateway.config().operatorTokenHash(), gateway.settings(), client),
                new OperationExecutor(gateway, client, participantNames, flushQueue),
                new FieldParser(),
                new Fields(gateway.config().shardCount(), gateway.config().aliasHasher()),
                output,
                new Responder(output, gateway.metrics(), gateway.queues()));
    }

    /** Empties and returns the reusable {@link Fields}. */
    Fields clearFields() {
        fields.clear();
        return fields;
    }

    Future<?> scheduleRepeatedly(Runnable task, long periodMillis) {
        return eventLoop.scheduleWithFixedDelay(task, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
    }
}
