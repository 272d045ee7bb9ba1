package io.sagaledger.engine.message;

import io.sagaledger.codec.Row;
import io.sagaledger.codec.RowLayout;

/** Tells the shard of an account that a claim has committed for its transfer with the two hashes of an id. It gets no reply. */
public record ClaimGrant(Row row) implements Message.WithRow {
    static final RowLayout LAYOUT = new RowLayout();
    private static final int ACCOUNT = LAYOUT.addColumn();
    private static final int KEY_HASH = LAYOUT.addFixedWidthColumn();
    private static final int FINGERPRINT = LAYOUT.addFixedWidthColumn();
    private static final int ANCHOR_MILLIS = LAYOUT.addColumn();

    public static ClaimGrant createWorkingCopy() {
        return new ClaimGrant(LAYOUT.createRow());
    }

    /** Makes this the grant of another claim. */
    public ClaimGrant setClaim(long account, long keyHash, long fingerprint, long anchorMillis) {
        row.set(FINGERPRINT, fingerprint);
        row.set(ACCOUNT, account);
        row.set(KEY_HASH, keyHash);
        row.set(ANCHOR_MILLIS, anchorMillis);
        return this;
    }

    public long getAccount() {
        return row.get(ACCOUNT);
    }

    public long getKeyHash() {
        return row.get(KEY_HASH);
    }

    public long getFingerprint() {
        return row.get(FINGERPRINT);
    }

    public long getAnchorMillis() {
        return row.get(ANCHOR_MILLIS);
    }
}
