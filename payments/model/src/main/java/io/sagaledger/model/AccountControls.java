package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The status and limits that one party, the operator or the participant, has set on an account. */
public record AccountControls(AccountStatus status, Limits limits) {
    public static final AccountControls NONE = new AccountControls(AccountStatus.OPEN, Limits.NONE);

    /** Returns these controls with each argument that is not null. */
    public AccountControls withChanges(@Nullable AccountStatus newStatus, @Nullable Limits newLimits) {
        return new AccountControls(newStatus == null ? status : newStatus, newLimits == null ? limits : newLimits);
    }

    void writeTo(ByteWriter writer) {
        writer.writeCode(status);
        limits.writeTo(writer);
    }

    static AccountControls readFrom(ByteReader reader) {
        return new AccountControls(reader.readCode(AccountStatus.CODES), Limits.readFrom(reader));
    }
}
