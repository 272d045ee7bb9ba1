package io.sagaledger.gateway.json;

import io.netty.util.collection.IntObjectHashMap;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferView;
import io.sagaledger.model.View;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The participants' names as JSON values, by id. A name never changes, and an id is never reused. Confined to one event loop. */
public final class ParticipantNames {
    private final Supplier<Settings> settings;
    private final IntObjectHashMap<byte[]> valuesById = new IntObjectHashMap<>();

    public ParticipantNames(Supplier<Settings> settings) {
        this.settings = settings;
    }

    /** Returns false if {@code view} has a transfer of a participant that is newer than this node's settings. */
    public boolean containsAll(View view) {
        if (view instanceof Response.Transfer transfer) {
            return containsParties(transfer);
        }
        List<Response.Transfer> transfers = view.listTransfers();
        return transfers.isEmpty() || transfers.stream().allMatch(this::containsParties);
    }

    public boolean containsParties(TransferView transfer) {
        return findValue(transfer.payerParticipantId()) != null && findValue(transfer.payeeParticipantId()) != null;
    }

    /** Returns JSON null for the operator and for a participant that is not known. */
    byte[] getValue(int participantId) {
        return Objects.requireNonNullElse(findValue(participantId), JsonOutput.NULL_LITERAL);
    }

    private byte @Nullable [] findValue(int participantId) {
        if (participantId <= 0) {
            return JsonOutput.NULL_LITERAL;
        }
        byte[] value = valuesById.get(participantId);
        return value != null ? value : loadValue(participantId);
    }

    private byte @Nullable [] loadValue(int participantId) {
        Settings.Participant participant = settings.get().participantsById().get(participantId);
        if (participant == null) {
            return null;
        }
        // A name has no character that needs an escape.
        byte[] value = JsonOutput.encodeTemplate("'" + participant.name() + "'");
        valuesById.put(participantId, value);
        return value;
    }
}
