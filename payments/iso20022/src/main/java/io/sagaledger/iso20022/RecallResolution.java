package io.sagaledger.iso20022;

import org.jspecify.annotations.Nullable;

/** A transaction of a camt.029. */
public record RecallResolution(
        PaymentReference payment,
        @Nullable String resolutionId,
        Status status,
        @Nullable StatusReason reason) implements Transaction {
    /** The values of {@code TxCxlSts}. */
    public enum Status {
        ACCEPTED("ACCR", "CNCL"),
        PENDING("PDCR", "PDCR"),
        REJECTED("RJCR", "RJCR");

        private final String transactionCode;
        private final String messageCode;

        Status(String transactionCode, String messageCode) {
            this.transactionCode = transactionCode;
            this.messageCode = messageCode;
        }

        public String getTransactionCode() {
            return transactionCode;
        }

        /** Returns the value of {@code Sts/Conf} if all transactions have this status. */
        public String getMessageCode() {
            return messageCode;
        }
    }
}
