package io.sagaledger.iso20022.read;

import io.sagaledger.iso20022.ReasonCodes;
import io.sagaledger.iso20022.schema.SimpleTypes;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares the count and the sums that a message declares with its transactions. */
final class ControlTotals {
    private ControlTotals() {}

    /** {@code control} is the parent of {@code NbOfTxs}. */
    static void checkTotals(XmlElement control, MessageLayout layout, List<XmlElement> transactions) {
        XmlElement count = control.getChild("NbOfTxs");
        BigDecimal declaredCount = SimpleTypes.parseDecimal(count.text.trim());
        if (declaredCount == null || declaredCount.compareTo(BigDecimal.valueOf(transactions.size())) != 0) {
            throw count.createValueException(
                    ReasonCodes.INVALID_TRANSACTION_COUNT,
                    "differs from the " + transactions.size() + " transactions in the message");
        }
        String amountName = Objects.requireNonNull(layout.amountName());
        checkSum(control.findChild("CtrlSum"), amountName, transactions);
        if (layout.totalName() != null) {
            checkSum(control.findChild(layout.totalName()), amountName, transactions);
        }
    }

    private static void checkSum(@Nullable XmlElement total, String amountName, List<XmlElement> transactions) {
        if (total == null) {
            return;
        }
        BigDecimal declaredSum = SimpleTypes.parseDecimal(total.text.trim());
        if (declaredSum == null) {
            throw total.createValueException(ReasonCodes.INVALID_CONTROL_SUM, "is not a non-negative decimal number");
        }
        BigDecimal sum = BigDecimal.ZERO;
        for (XmlElement transaction : transactions) {
            // Without this amount the sum cannot protect the other transactions, so the fault is the message's.
            XmlElement amount = transaction.getChild(amountName);
            BigDecimal value = SimpleTypes.parseDecimal(amount.text.trim());
            if (value == null) {
                throw amount.createValueException(
                        ReasonCodes.INVALID_CONTROL_SUM,
                        "is not a non-negative decimal number, so " + total.name + " cannot be checked");
            }
            if (total.currency != null && !total.currency.equals(amount.currency)) {
                throw new InvalidElementException(
                        ReasonCodes.INVALID_CONTROL_SUM, amount, "has another currency than " + total.name);
            }
            sum = sum.add(value);
        }
        if (sum.compareTo(declaredSum) != 0) {
            throw total.createValueException(
                    ReasonCodes.INVALID_CONTROL_SUM,
                    "differs from the sum " + sum.toPlainString() + " of the transactions");
        }
    }
}
