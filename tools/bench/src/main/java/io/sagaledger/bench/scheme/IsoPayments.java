package io.sagaledger.bench.scheme;

import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.ApiRequest.IsoPayment;
import io.sagaledger.bench.client.ApiRequest.IsoVerdict;
import io.sagaledger.bench.client.Ibans;
import io.sagaledger.bench.client.IsoMessages;
import io.sagaledger.bench.client.MessageType;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.client.XmlCursor;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Derives the parties and the remittance of a pacs.008 from its payment, so that the payee's bank can check its copy without a lookup. */
final class IsoPayments {
    private static final int REMITTANCE_LENGTH = 97;
    private static final int BIC_RADIX = 36;
    private static final String[] NAMES = {
        "Anna Schmidt",
        "Jean-Luc Moreau",
        "Nordlicht Handels GmbH",
        "Maria Rossi",
        "De Vries B.V.",
        "Piotr Kowalski",
        "Stadtwerke Nord AG"
    };

    private final SchemeConfig config;
    private final String[] bicsByBank;

    IsoPayments(SchemeConfig config) {
        this.config = config;
        bicsByBank = config.population().getBanks().stream()
                .map(bank -> formatBic(config, bank))
                .toArray(String[]::new);
    }

    /** The location and the branch code tell apart the banks of runs on different accounts. */
    static String formatBic(SchemeConfig config, Bank bank) {
        return encodeDigits(bank.index(), 4) + "DE"
                + encodeDigits(Math.floorMod(config.namePrefix().hashCode(), 60_000_000), 5);
    }

    private static String encodeDigits(int value, int digitCount) {
        String digits = Integer.toString(value, BIC_RADIX).toUpperCase(Locale.ROOT);
        return "0".repeat(digitCount - digits.length()) + digits;
    }

    IsoPayment createPayment(CreateSaga saga, PaymentReference reference) {
        return new IsoPayment(
                saga,
                reference.formatShortText(),
                config.currency(),
                createParty(saga.payer(), reference.payerBankIndex()),
                createParty(saga.payee(), reference.payeeBankIndex()),
                selectRemittance(reference));
    }

    private IsoMessages.Party createParty(long account, int bankIndex) {
        return new IsoMessages.Party(
                NAMES[(int) (account % NAMES.length)], Ibans.formatIban(account), bicsByBank[bankIndex]);
    }

    private static String selectRemittance(PaymentReference reference) {
        byte[] text = PaymentPlanner.REMITTANCE_TEXT;
        return new String(
                text,
                Math.floorMod(reference.checksum(), text.length - REMITTANCE_LENGTH),
                REMITTANCE_LENGTH,
                StandardCharsets.US_ASCII);
    }

    /** Returns the verdict on the pacs.008 of {@code request}, or null unless that has every value of the sender's. */
    @Nullable
    IsoVerdict answerRequest(Result request, PaymentReference reference) {
        var cursor = new XmlCursor(request.document, 0, request.document.length());
        String messageId = cursor.readText("<MsgId>");
        String endToEndId = cursor.readText("<EndToEndId>");
        String txId = cursor.readText("<TxId>");
        IsoMessages.Party debtor = createParty(request.payer, reference.payerBankIndex());
        IsoMessages.Party creditor = createParty(request.payee, reference.payeeBankIndex());
        boolean matches = messageId.equals(request.transferId)
                && endToEndId.equals(request.reference)
                && txId.length() == 32
                && cursor.readText("<UETR>").equals(IsoMessages.toUetr(txId))
                && cursor.readText("<ClrSysRef>").equals(request.transferId)
                && cursor.readText("<IntrBkSttlmAmt Ccy=\"" + config.currency() + "\">")
                        .equals(IsoMessages.formatAmount(request.amount))
                && cursor.readText("<Nm>").equals(debtor.name())
                && cursor.readText("<IBAN>").equals(debtor.iban())
                && cursor.readText("<BICFI>").equals(debtor.bic())
                && cursor.readText("<BICFI>").equals(creditor.bic())
                && cursor.readText("<Nm>").equals(creditor.name())
                && cursor.readText("<IBAN>").equals(creditor.iban())
                && cursor.readText("<Ustrd>").equals(selectRemittance(reference));
        return matches
                ? new IsoVerdict(
                        messageId, endToEndId, txId, reference.isDeclined() ? PaymentReference.DECLINE_CODE : null)
                : null;
    }

    /** Returns whether the pacs.002 of {@code notice} reports the outcome that its line has. */
    static boolean matchesNotice(Result notice) {
        List<Result> reports = IsoMessages.readStatusReport(notice.document);
        if (reports.size() != 1) {
            return false;
        }
        Result report = reports.getFirst();
        // A payment that expired without its claim may be a duplicate, so only the platform's id names it.
        boolean isUnclaimed = notice.txId.isEmpty() && notice.reason.equals("expired");
        return report.transferId.equals(notice.transferId)
                && report.txId.equals(isUnclaimed ? notice.transferId : notice.txId)
                && report.reference.equals(isUnclaimed ? "" : notice.reference)
                && report.state == (notice.type == MessageType.CREDITED ? SagaState.COMPLETED : SagaState.COMPENSATED)
                && report.reason.equals(notice.reason)
                && (notice.reasonCode.isEmpty() || report.reasonCode.equals(notice.reasonCode));
    }
}
