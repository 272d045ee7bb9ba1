package io.sagaledger.client;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;

/** Immutable changes to how a participant is asked for approvals. A value that is not set stays unchanged, and null removes a URL. */
public final class EndpointChanges {
    public static final EndpointChanges NONE = new EndpointChanges(JsonNodeFactory.instance.objectNode());

    private final ObjectNode fields;

    private EndpointChanges(ObjectNode fields) {
        this.fields = fields;
    }

    /** Sets the endpoint that approves the participant's debits. */
    public EndpointChanges withApprovalUrl(@Nullable String url) {
        return new EndpointChanges(fields.deepCopy().put("approval_url", url));
    }

    /** Sets the endpoint that approves the participant's credits. */
    public EndpointChanges withCreditApprovalUrl(@Nullable String url) {
        return new EndpointChanges(fields.deepCopy().put("credit_approval_url", url));
    }

    /** Selects push or pull. The participant keeps approving what it approved, so a change to push needs the URLs. */
    public EndpointChanges withDelivery(Participant.Delivery delivery) {
        return new EndpointChanges(fields.deepCopy().putPOJO("delivery", delivery));
    }

    /** Sets whether a participant that pulls is asked about its debits. */
    public EndpointChanges withApprovesDebits(boolean approves) {
        return new EndpointChanges(fields.deepCopy().put("approves_debits", approves));
    }

    /** Sets whether a participant that pulls is asked about its credits. */
    public EndpointChanges withApprovesCredits(boolean approves) {
        return new EndpointChanges(fields.deepCopy().put("approves_credits", approves));
    }

    /** Sets how many message streams the participant may have open in the cluster, from 1 to 64. */
    public EndpointChanges withMaxStreams(int maxStreams) {
        return new EndpointChanges(fields.deepCopy().put("max_streams", maxStreams));
    }

    /** Sets the BIC that names the participant in ISO 20022 messages. Null removes it. */
    public EndpointChanges withBic(@Nullable String bic) {
        return new EndpointChanges(fields.deepCopy().put("bic", bic));
    }

    /** ISO 20022 also selects pull. */
    public EndpointChanges withMessageFormat(Participant.MessageFormat format) {
        return new EndpointChanges(fields.deepCopy().putPOJO("message_format", format));
    }

    public boolean isEmpty() {
        return fields.isEmpty();
    }

    ObjectNode addTo(ObjectNode line) {
        return line.setAll(fields);
    }
}
