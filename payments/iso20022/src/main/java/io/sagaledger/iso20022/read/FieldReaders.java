package io.sagaledger.iso20022.read;

import io.sagaledger.iso20022.AccountId;
import io.sagaledger.iso20022.Amount;
import io.sagaledger.iso20022.CreditTransfer;
import io.sagaledger.iso20022.CurrencyExponents;
import io.sagaledger.iso20022.ReasonCodes;
import io.sagaledger.iso20022.StatusReason;
import io.sagaledger.iso20022.schema.ElementType;
import io.sagaledger.iso20022.schema.SimpleTypes;
import io.sagaledger.model.IbanFormats;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import org.iban4j.BicUtil;
import org.iban4j.Iban4jException;
import org.jspecify.annotations.Nullable;

/** Reads the values that several messages share. */
final class FieldReaders {
    /** The ledger's largest amount. */
    private static final BigDecimal MAX_MINOR_UNITS = BigDecimal.valueOf((1L << 53) - 1);

    private static final int SHORT_BIC_LENGTH = 8;
    private static final int LOCAL_TIME_LENGTH = "2027-01-10T12:00:00".length();
    private static final int OFFSET_LENGTH = "+01:00".length();
    private static final ElementType.Simple REASON_LINE = SimpleTypes.createText(StatusReason.LINE_LENGTH);

    private FieldReaders() {}

    static Amount readAmount(XmlElement element) {
        String currency = element.currency;
        if (currency == null) {
            throw new InvalidElementException(ReasonCodes.MISSING_ELEMENT, element, "has no attribute Ccy");
        }
        int exponent = CurrencyExponents.getExponent(currency);
        if (exponent == CurrencyExponents.UNDEFINED) {
            throw new InvalidElementException(
                    ReasonCodes.CURRENCY_NOT_ALLOWED,
                    element,
                    "has Ccy=" + InvalidElementException.quoteValue(currency)
                            + ", which is not an ISO 4217 currency with a minor unit");
        }
        BigDecimal value = SimpleTypes.parseDecimal(element.text.trim());
        if (value == null) {
            throw element.createValueException(ReasonCodes.INVALID_AMOUNT, "is not a non-negative decimal number");
        }
        BigDecimal minorUnits = value.movePointRight(exponent);
        if (minorUnits.scale() > 0 && minorUnits.stripTrailingZeros().scale() > 0) {
            throw element.createValueException(
                    ReasonCodes.EXCESS_DECIMALS, "has more than the " + exponent + " decimals of " + currency);
        }
        if (minorUnits.signum() == 0) {
            throw element.createValueException(ReasonCodes.ZERO_AMOUNT, "is zero");
        }
        if (minorUnits.compareTo(MAX_MINOR_UNITS) > 0) {
            throw element.createValueException(
                    ReasonCodes.AMOUNT_NOT_ALLOWED, "exceeds " + MAX_MINOR_UNITS + " minor units");
        }
        return new Amount(minorUnits.longValueExact(), currency);
    }

    /** Ignores the fraction of a second. */
    static Instant readTime(XmlElement element) {
        String text = element.getValue(SimpleTypes.DATE_TIME);
        int offsetStart = text.length() - OFFSET_LENGTH;
        boolean hasOffset = offsetStart >= LOCAL_TIME_LENGTH
                && (text.charAt(offsetStart) == '+' || text.charAt(offsetStart) == '-');
        return LocalDateTime.of(
                        Integer.parseInt(text, 0, 4, 10),
                        Integer.parseInt(text, 5, 7, 10),
                        Integer.parseInt(text, 8, 10, 10),
                        Integer.parseInt(text, 11, 13, 10),
                        Integer.parseInt(text, 14, 16, 10),
                        Integer.parseInt(text, 17, LOCAL_TIME_LENGTH, 10))
                .toInstant(hasOffset ? ZoneOffset.of(text.substring(offsetStart)) : ZoneOffset.UTC);
    }

    /** Returns the BIC of {@code agent} with its branch code, or null if the agent is absent or identified otherwise. */
    static @Nullable String findBic(@Nullable XmlElement agent) {
        XmlElement element = agent == null ? null : agent.findDescendant("FinInstnId", "BICFI");
        if (element == null) {
            return null;
        }
        String bic = element.text.trim();
        // iban4j accepts letters and digits outside ASCII.
        if (!SimpleTypes.BIC.validator().test(bic)) {
            throw element.createValueException(
                    ReasonCodes.INVALID_BIC, "is not a BIC of 8 or 11 upper-case letters and digits");
        }
        try {
            BicUtil.validate(bic);
        } catch (Iban4jException exception) {
            throw element.createValueException(
                    ReasonCodes.INVALID_BIC, "is not a valid BIC: " + exception.getMessage());
        }
        return bic.length() == SHORT_BIC_LENGTH ? bic + "XXX" : bic;
    }

    /** Like {@link #findBic}, but tells an agent that is identified otherwise from one that is empty or {@code NOTPROVIDED}. */
    static @Nullable String findCreditorAgent(XmlElement agent) {
        String bic = findBic(agent);
        return bic == null && hasIdentification(agent) ? CreditTransfer.AGENT_WITHOUT_BIC : bic;
    }

    private static boolean hasIdentification(XmlElement element) {
        for (XmlElement child = element.firstChild; child != null; child = child.nextSibling) {
            if (hasIdentification(child)) {
                return true;
            }
        }
        return !element.text.isBlank() && !element.text.trim().equals("NOTPROVIDED");
    }

    /** {@code reasonCode} is that of a missing or invalid account. */
    static AccountId readAccount(XmlElement transaction, String accountName, String reasonCode) {
        XmlElement id = transaction.findDescendant(accountName, "Id");
        XmlElement ibanElement = id == null ? null : id.findChild("IBAN");
        if (ibanElement != null) {
            return new AccountId(AccountId.Scheme.IBAN, readIban(ibanElement, reasonCode));
        }
        XmlElement other = id == null ? null : id.findDescendant("Othr", "Id");
        if (other == null) {
            throw new InvalidElementException(
                    reasonCode,
                    transaction,
                    "has neither %s/Id/IBAN nor %s/Id/Othr/Id".formatted(accountName, accountName));
        }
        return new AccountId(AccountId.Scheme.OTHER, other.getValue(SimpleTypes.OTHER_ACCOUNT_ID));
    }

    private static String readIban(XmlElement element, String reasonCode) {
        String text = element.text.trim();
        if (!SimpleTypes.IBAN.validator().test(text)) {
            throw element.createValueException(reasonCode, "is not an IBAN in electronic format, which has no spaces");
        }
        String iban = text.toUpperCase(Locale.ROOT);
        String violation = IbanFormats.findViolation(iban);
        if (violation != null) {
            throw element.createValueException(reasonCode, "is not a valid IBAN: it " + violation);
        }
        return iban;
    }

    /** Reads the first child of {@code parent} that is named {@code reasonName}. */
    static @Nullable StatusReason findReason(@Nullable XmlElement parent, String reasonName) {
        List<XmlElement> reasons = parent == null ? List.of() : parent.getChildren(reasonName);
        if (reasons.isEmpty()) {
            return null;
        }
        XmlElement choice = reasons.getFirst().findChild("Rsn");
        String code = choice == null ? null : choice.findValue("Cd", SimpleTypes.EXTERNAL_CODE);
        if (choice != null && code == null) {
            code = choice.getChild("Prtry").getValue(SimpleTypes.TEXT_35);
        }
        String text = joinLines(reasons.getFirst().getChildren("AddtlInf"));
        if (code == null) {
            return text == null ? null : new StatusReason(ReasonCodes.NARRATIVE, text);
        }
        return new StatusReason(code, text);
    }

    /** A full line continues in the next one; a shorter one is followed by a space. */
    private static @Nullable String joinLines(List<XmlElement> lines) {
        StringBuilder text = new StringBuilder();
        String separator = "";
        for (XmlElement element : lines.subList(0, Math.min(lines.size(), StatusReason.MAX_LINE_COUNT))) {
            String line = element.getValue(REASON_LINE);
            text.append(separator).append(line);
            separator = line.codePointCount(0, line.length()) == StatusReason.LINE_LENGTH ? "" : " ";
        }
        return text.isEmpty() ? null : text.toString();
    }
}
