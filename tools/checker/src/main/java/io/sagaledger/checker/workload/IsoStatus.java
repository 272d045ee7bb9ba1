package io.sagaledger.checker.workload;

import io.sagaledger.checker.history.TransactionUse;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The status of the only transaction of a pacs.002.
 *
 * @param transferId empty without a transfer
 * @param outcome {@code completed}, {@code pending}, or the API's name of the reason or the error. For any other response it is that text,
 *     which no check accepts.
 */
record IsoStatus(String transferId, String outcome) {
    static final IsoStatus UNKNOWN = new IsoStatus("", TransactionUse.UNKNOWN);

    private static final Set<Integer> TEMPORARY_STATUS_CODES = Set.of(429, 503, 504);

    static IsoStatus parseResponse(int statusCode, String body) {
        String status = statusCode == 200 ? findText(body, "TxSts") : "";
        String transferId = findText(body, "ClrSysRef");
        if (TEMPORARY_STATUS_CODES.contains(statusCode)
                || (status.equals("PDNG") && findText(body, "Cd").equals("ED06"))) {
            return UNKNOWN;
        }
        return new IsoStatus(
                transferId,
                switch (status) {
                    case "ACSC" -> "completed";
                    case "PDNG" -> "pending";
                    case "RJCT" -> findText(body, "AddtlInf").replaceFirst("(?s):.*", "");
                    default -> "status=%d %s".formatted(statusCode, body);
                });
    }

    private static String findText(String xml, String element) {
        Matcher matcher = Pattern.compile("<%s>([^<]*)<".formatted(element)).matcher(xml);
        return matcher.find() ? matcher.group(1) : "";
    }
}
