package io.sagaledger.iso20022;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.iso20022.schema.DetailsSchema;
import io.sagaledger.iso20022.schema.ElementType.Child;
import io.sagaledger.iso20022.schema.ElementType.Complex;
import io.sagaledger.iso20022.schema.ElementType.Kind;
import io.sagaledger.iso20022.schema.ElementType.Simple;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Extracts from {@link PaymentDetails} what a receiver needs that does not read XML. */
public final class DetailsSummary {
    private static final Map<String, String> NAMES_BY_PATH = Map.of(
            "/Dbtr/Nm", "debtor_name",
            "/DbtrAcct/Id/IBAN", "debtor_iban",
            "/Cdtr/Nm", "creditor_name",
            "/CdtrAcct/Id/IBAN", "creditor_iban",
            "/RmtInf/Ustrd", "remittance",
            "/RmtInf/Strd/CdtrRefInf/Ref", "creditor_reference");

    private DetailsSummary() {}

    /** Returns the values that {@code encodedDetails} has, by their names in the API. Those of a repeated element are joined. */
    public static Map<String, String> summarizeDetails(byte[] encodedDetails) {
        Map<String, StringBuilder> texts = new LinkedHashMap<>();
        readChildren(new ByteReader(encodedDetails), DetailsSchema.TRANSACTION, "", texts);
        Map<String, String> values = new LinkedHashMap<>();
        texts.forEach((name, text) -> values.put(name, text.toString().stripTrailing()));
        return values;
    }

    private static void readChildren(
            ByteReader input, Complex type, String parentPath, Map<String, StringBuilder> texts) {
        while (input.hasRemaining()) {
            int index = input.readByte();
            if (index == DetailsSchema.END_OF_CHILDREN) {
                return;
            }
            Child child = type.children().get(index);
            String path = parentPath + "/" + child.name();
            switch (child.type()) {
                case Complex complex -> readChildren(input, complex, path, texts);
                case Simple simple -> {
                    if (simple.kind() == Kind.AMOUNT) {
                        var _ = input.readString();
                    }
                    appendText(NAMES_BY_PATH.get(path), input.readString(), texts);
                }
            }
        }
    }

    /** A full line of remittance continues in the next one. */
    private static void appendText(@Nullable String name, String text, Map<String, StringBuilder> texts) {
        if (name != null) {
            boolean isContinued = text.codePointCount(0, text.length()) == PaymentDetails.REMITTANCE_LINE_LENGTH;
            texts.computeIfAbsent(name, _ -> new StringBuilder()).append(text).append(isContinued ? "" : " ");
        }
    }
}
