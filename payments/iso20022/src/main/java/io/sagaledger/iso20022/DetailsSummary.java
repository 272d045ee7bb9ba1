package io.sagaledger.iso20022;

import com.dynatrace.hash4j.hashing.HashStream64;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.iso20022.schema.DetailsSchema;
import io.sagaledger.iso20022.schema.ElementType.Child;
import io.sagaledger.iso20022.schema.ElementType.Complex;
import io.sagaledger.iso20022.schema.ElementType.Kind;
import io.sagaledger.iso20022.schema.ElementType.Simple;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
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

    private static final Set<String> PARTY_NAMES = Set.of("Dbtr", "Cdtr", "UltmtDbtr", "UltmtCdtr");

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

    /** Adds the names of the parties and all texts of the remittance in {@code encodedDetails} to {@code hash}. */
    static void hashNamesAndRemittance(byte[] encodedDetails, HashStream64 hash) {
        hashChildren(new ByteReader(encodedDetails), DetailsSchema.TRANSACTION, "", false, hash);
    }

    private static void hashChildren(
            ByteReader input, Complex type, String name, boolean isRemittance, HashStream64 hash) {
        while (input.hasRemaining()) {
            int index = input.readByte();
            if (index == DetailsSchema.END_OF_CHILDREN) {
                return;
            }
            Child child = type.children().get(index);
            switch (child.type()) {
                case Complex complex ->
                    hashChildren(
                            input,
                            complex,
                            child.name(),
                            isRemittance || child.name().equals("RmtInf"),
                            hash);
                case Simple simple -> {
                    String text =
                            simple.kind() == Kind.AMOUNT ? input.readString() + input.readString() : input.readString();
                    if (isRemittance || (child.name().equals("Nm") && PARTY_NAMES.contains(name))) {
                        hash.putString(name).putString(text);
                    }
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
