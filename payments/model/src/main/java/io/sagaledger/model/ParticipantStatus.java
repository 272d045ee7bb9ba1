package io.sagaledger.model;

import io.sagaledger.codec.CodeTable;
import io.sagaledger.codec.Coded;
import java.util.Locale;

/** A suspended participant neither sends nor receives payments. */
public enum ParticipantStatus implements Coded {
    ACTIVE(0),
    SUSPENDED(1);

    public static final CodeTable<ParticipantStatus> CODES = CodeTable.of(ParticipantStatus.class);

    private final int code;

    ParticipantStatus(int code) {
        this.code = code;
    }

    @Override
    public int getCode() {
        return code;
    }

    public String getApiName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
