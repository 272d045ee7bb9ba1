package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The fields that most transfers lack. Those transfers share {@link #NONE}, and store nothing for it.
 *
 * @param refundReasonCode why a refund was sent. It is kept beside {@code decisionReasonCode}, because a retry is compared with it.
 * @param decisionReasonCode why a bank declined or rejected the transfer
 * @param voidable whether the payer's participant may release the hold
 * @param group present in a leg of a transfer group
 * @param recalled present in a recall
 */
public record TransferAttributes(
        Metadata metadata,
        @Nullable String refundReasonCode,
        @Nullable String decisionReasonCode,
        boolean voidable,
        @Nullable GroupMembership group,
        @Nullable RecalledPayment recalled,
        PartyAliases aliases,
        TransactionIdState transactionIdState,
        @Nullable IsoData iso) {
    public static final TransferAttributes NONE = new TransferAttributes(
            Metadata.EMPTY, null, null, false, null, null, PartyAliases.NONE, TransactionIdState.NONE, null);

    private static final int METADATA_FLAG = 1;
    private static final int REFUND_REASON_CODE_FLAG = 2;
    private static final int DECISION_REASON_CODE_FLAG = 4;
    private static final int VOIDABLE_FLAG = 8;
    private static final int GROUP_FLAG = 16;
    private static final int RECALLED_FLAG = 32;
    static final int TRANSACTION_ID_FLAG = 64;
    private static final int PAYER_ALIAS_FLAG = 128;
    private static final int PAYEE_ALIAS_FLAG = 256;
    private static final int UNCLAIMED_FLAG = 512;
    private static final int ISO_FLAG = 1024;

    /** These two repeat what the {@link IsoData} has, so that every replica learns it without decoding that. */
    static final int PAYMENT_DETAILS_FLAG = 2048;

    static final int NOTIFIES_PAYER_FLAG = 4096;

    public static TransferAttributes of(Metadata metadata, boolean voidable) {
        return metadata.isEmpty() && !voidable
                ? NONE
                : new TransferAttributes(
                        metadata, null, null, voidable, null, null, PartyAliases.NONE, TransactionIdState.NONE, null);
    }

    public static TransferAttributes ofRefund(Metadata metadata, @Nullable String reasonCode) {
        return new TransferAttributes(
                metadata, reasonCode, null, false, null, null, PartyAliases.NONE, TransactionIdState.NONE, null);
    }

    public TransferAttributes withDecisionReasonCode(@Nullable String reasonCode) {
        return new TransferAttributes(
                metadata, refundReasonCode, reasonCode, voidable, group, recalled, aliases, transactionIdState, iso);
    }

    public TransferAttributes withGroup(GroupMembership newGroup) {
        return new TransferAttributes(
                metadata,
                refundReasonCode,
                decisionReasonCode,
                voidable,
                newGroup,
                recalled,
                aliases,
                transactionIdState,
                iso);
    }

    public TransferAttributes withRecalled(RecalledPayment original) {
        return new TransferAttributes(
                metadata,
                refundReasonCode,
                decisionReasonCode,
                voidable,
                group,
                original,
                aliases,
                transactionIdState,
                iso);
    }

    public TransferAttributes withAliases(PartyAliases newAliases) {
        return newAliases.equals(aliases)
                ? this
                : new TransferAttributes(
                        metadata,
                        refundReasonCode,
                        decisionReasonCode,
                        voidable,
                        group,
                        recalled,
                        newAliases,
                        transactionIdState,
                        iso);
    }

    public TransferAttributes withTransactionIdState(TransactionIdState state) {
        return state == transactionIdState
                ? this
                : new TransferAttributes(
                        metadata, refundReasonCode, decisionReasonCode, voidable, group, recalled, aliases, state, iso);
    }

    /** Returns {@code this} if {@code newIso} is null. */
    public TransferAttributes withIso(@Nullable IsoData newIso) {
        return newIso == null
                ? this
                : new TransferAttributes(
                        metadata,
                        refundReasonCode,
                        decisionReasonCode,
                        voidable,
                        group,
                        recalled,
                        aliases,
                        transactionIdState,
                        newIso);
    }

    public @Nullable String getReturnKey() {
        return iso == null ? null : iso.returnKey();
    }

    private static int getIsoFlags(IsoData iso) {
        return ISO_FLAG
                | (iso.paymentDetails().length == 0 ? 0 : PAYMENT_DETAILS_FLAG)
                | (iso.notifiesPayer() ? NOTIFIES_PAYER_FLAG : 0);
    }

    /** Returns whether the transfer's key is its {@code transaction_id}. */
    public boolean hasTransactionId() {
        return transactionIdState != TransactionIdState.NONE;
    }

    public boolean isUnclaimed() {
        return transactionIdState == TransactionIdState.UNCLAIMED;
    }

    public boolean isEmpty() {
        return getFlags() == 0;
    }

    /** Returns the public {@code reason_code}. */
    public @Nullable String getReasonCode() {
        return decisionReasonCode != null ? decisionReasonCode : refundReasonCode;
    }

    private int getFlags() {
        return (metadata.isEmpty() ? 0 : METADATA_FLAG)
                | (refundReasonCode == null ? 0 : REFUND_REASON_CODE_FLAG)
                | (decisionReasonCode == null ? 0 : DECISION_REASON_CODE_FLAG)
                | (voidable ? VOIDABLE_FLAG : 0)
                | (group == null ? 0 : GROUP_FLAG)
                | (recalled == null ? 0 : RECALLED_FLAG)
                | (hasTransactionId() ? TRANSACTION_ID_FLAG : 0)
                | (isUnclaimed() ? UNCLAIMED_FLAG : 0)
                | (aliases.payer() == null ? 0 : PAYER_ALIAS_FLAG)
                | (aliases.payee() == null ? 0 : PAYEE_ALIAS_FLAG)
                | (iso == null ? 0 : getIsoFlags(iso));
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(getFlags());
        if (!metadata.isEmpty()) {
            metadata.writeTo(writer);
        }
        if (refundReasonCode != null) {
            writer.writeString(refundReasonCode);
        }
        if (decisionReasonCode != null) {
            writer.writeString(decisionReasonCode);
        }
        if (group != null) {
            group.writeTo(writer);
        }
        if (recalled != null) {
            recalled.writeTo(writer);
        }
        if (aliases.payer() != null) {
            aliases.payer().writeTo(writer);
        }
        if (aliases.payee() != null) {
            aliases.payee().writeTo(writer);
        }
        if (iso != null) {
            iso.writeTo(writer);
        }
    }

    public static TransferAttributes readFrom(ByteReader reader) {
        int flags = reader.readVarInt();
        if (flags == 0) {
            return NONE;
        }
        return new TransferAttributes(
                (flags & METADATA_FLAG) == 0 ? Metadata.EMPTY : Metadata.readFrom(reader),
                (flags & REFUND_REASON_CODE_FLAG) == 0 ? null : reader.readString(),
                (flags & DECISION_REASON_CODE_FLAG) == 0 ? null : reader.readString(),
                (flags & VOIDABLE_FLAG) != 0,
                (flags & GROUP_FLAG) == 0 ? null : GroupMembership.readFrom(reader),
                (flags & RECALLED_FLAG) == 0 ? null : RecalledPayment.readFrom(reader),
                PartyAliases.of(
                        (flags & PAYER_ALIAS_FLAG) == 0 ? null : AliasHash.readFrom(reader),
                        (flags & PAYEE_ALIAS_FLAG) == 0 ? null : AliasHash.readFrom(reader)),
                toTransactionIdState(flags),
                (flags & ISO_FLAG) == 0 ? null : IsoData.readFrom(reader));
    }

    private static TransactionIdState toTransactionIdState(int flags) {
        if ((flags & TRANSACTION_ID_FLAG) == 0) {
            return TransactionIdState.NONE;
        }
        return (flags & UNCLAIMED_FLAG) == 0 ? TransactionIdState.PRESENT : TransactionIdState.UNCLAIMED;
    }
}
