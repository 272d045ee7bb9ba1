package io.sagaledger.client;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;

/** Immutable changes to a participant's approval endpoints. A URL that is not set stays unchanged, and null removes one. */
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

    public boolean isEmpty() {
        return fields.isEmpty();
    }

    ObjectNode addTo(ObjectNode line) {
        return line.setAll(fields);
    }
}
