package io.sagaledger.gateway.api;

import io.sagaledger.gateway.MessageStreams;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.json.JsonOutput;
import io.sagaledger.gateway.json.Result;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.replica.machine.Principal;

/** Serves {@code acknowledge_messages}. It reaches no shard and ends admitted work, so overload never refuses it. */
final class MessageAcknowledgements {
    /** Estimates the CPU time of one acknowledgement, including its way to another node. */
    static final long CPU_NANOS = 5_000;

    private static final FieldSet BODY_FIELDS = FieldSet.of(Field.STREAM, Field.SEQUENCE);
    private static final byte[] START_WITH_STREAM = JsonOutput.encodeTemplate("{'stream':");
    private static final byte[] SEQUENCE = JsonOutput.encodeTemplate(",'sequence':");

    private MessageAcknowledgements() {}

    static Result executeLine(LoopContext context, Principal principal, Fields fields) {
        fields.checkAllowed(BODY_FIELDS.with(Field.OP));
        return acknowledgeMessages(context, principal, fields);
    }

    static void serveRequest(LoopContext context, ApiRequest request) {
        BodyAggregator.readBody(context, request, body -> {
            Fields fields = context.clearFields();
            fields.putQuery(request.query(), FieldSet.EMPTY);
            context.parser().parseObject(body, 0, body.length, fields);
            fields.checkAllowed(BODY_FIELDS);
            context.responder()
                    .sendResult(
                            request.exchange(),
                            acknowledgeMessages(context, request.credential().principal(), fields));
        });
    }

    static void checkParticipant(Principal principal) {
        if (principal.isOperator()) {
            throw ApiException.of(ErrorCode.FORBIDDEN, "messages need the token of a participant");
        }
    }

    private static Result acknowledgeMessages(LoopContext context, Principal principal, Fields fields) {
        checkParticipant(principal);
        long streamId = FieldParsers.parseDigits(fields.getString(Field.STREAM));
        if (streamId <= 0) {
            throw Fields.createViolation(Field.STREAM, "must be the id in the first line of a message stream");
        }
        long sequence = fields.getPositiveInteger(Field.SEQUENCE);
        MessageStreams streams = context.gateway().backend().getMessageStreams();
        if (streams != null) {
            streams.acknowledgeLines(principal.participantId(), streamId, sequence);
        }
        return (output, _) -> {
            output.writeString(START_WITH_STREAM, Long.toString(streamId));
            output.writeNumber(SEQUENCE, sequence);
            output.writeTemplate(JsonOutput.END_OBJECT);
        };
    }
}
