package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.Settings.FeeSchedule;
import io.sagaledger.model.Settings.Participant;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes {@link Settings}. Levels 1 and 2 end with the feature level, whose high bits announce the optional sections after it. */
final class SettingsCodec {
    private static final long HAS_OPERATOR_TOKENS = 1L << Integer.SIZE;
    private static final long HAS_PREVIOUS_SECRETS = HAS_OPERATOR_TOKENS << 1;
    private static final long HAS_CREDIT_APPROVAL_URLS = HAS_OPERATOR_TOKENS << 2;

    /** The participants' controls and the registered currencies. */
    private static final long HAS_ACCOUNT_RULES = HAS_OPERATOR_TOKENS << 3;

    private static final long HAS_DELIVERIES = HAS_OPERATOR_TOKENS << 4;
    private static final long HAS_CAPS = HAS_OPERATOR_TOKENS << 5;

    private SettingsCodec() {}

    static void writeSettings(Settings settings, ByteWriter writer) {
        writer.writeVarLong(settings.version());
        writer.writeMap(settings.participants(), Participant::writeTo);
        writer.writeMap(settings.tokens(), Principal::writeTo);
        writer.writeMap(settings.fees(), FeeSchedule::writeTo);
        writer.writeMap(settings.properties(), SettingsCodec::writeString);
        writer.writeNullable(settings.retention(), Retention::writeTo);
        boolean hasOperatorTokens = !settings.operatorTokens().equals(OperatorTokens.INITIAL);
        Map<String, List<String>> previousSecrets =
                collectValues(settings, Participant::previousSigningSecrets, List.of());
        Map<String, String> creditApprovalUrls = collectValues(settings, Participant::creditApprovalUrl, null);
        Map<String, ParticipantControls> controls =
                collectValues(settings, Participant::controls, ParticipantControls.NONE);
        Map<String, Delivery> deliveries = collectValues(settings, Participant::delivery, Delivery.DEFAULT);
        boolean hasAccountRules =
                !controls.isEmpty() || !settings.registeredCurrencies().isEmpty();
        writer.writeVarLong(settings.featureLevel()
                | (settings.caps().isEmpty() ? 0 : HAS_CAPS)
                | (deliveries.isEmpty() ? 0 : HAS_DELIVERIES)
                | (hasAccountRules ? HAS_ACCOUNT_RULES : 0)
                | (creditApprovalUrls.isEmpty() ? 0 : HAS_CREDIT_APPROVAL_URLS)
                | (hasOperatorTokens ? HAS_OPERATOR_TOKENS : 0)
                | (previousSecrets.isEmpty() ? 0 : HAS_PREVIOUS_SECRETS));
        if (hasOperatorTokens) {
            settings.operatorTokens().writeTo(writer);
        }
        if (!previousSecrets.isEmpty()) {
            writer.writeMap(
                    previousSecrets, (secrets, target) -> target.writeList(secrets, SettingsCodec::writeString));
        }
        if (!creditApprovalUrls.isEmpty()) {
            writer.writeMap(creditApprovalUrls, SettingsCodec::writeString);
        }
        if (hasAccountRules) {
            writer.writeMap(controls, ParticipantControls::writeTo);
            writer.writeList(settings.registeredCurrencies(), SettingsCodec::writeString);
        }
        if (!deliveries.isEmpty()) {
            writer.writeMap(deliveries, Delivery::writeTo);
        }
        if (!settings.caps().isEmpty()) {
            NetDebitCap.writeCaps(settings.caps(), writer);
        }
    }

    static Settings readSettings(ByteReader reader) {
        long version = reader.readVarLong();
        SortedMap<String, Participant> participants = new TreeMap<>();
        reader.readMap(Participant::readFrom)
                .values()
                .forEach(participant -> participants.put(participant.name(), participant));
        Settings settings = Settings.EMPTY
                .withVersion(version)
                .withTokens(reader.readMap(Principal::readFrom))
                .withFees(reader.readMap(FeeSchedule::readFrom))
                .withProperties(reader.readMap(ByteReader::readString))
                .withRetention(reader.readNullable(Retention::readFrom));
        long levelAndFlags = reader.readVarLong();
        if ((levelAndFlags & HAS_OPERATOR_TOKENS) != 0) {
            settings = settings.withOperatorTokens(OperatorTokens.readFrom(reader));
        }
        if ((levelAndFlags & HAS_PREVIOUS_SECRETS) != 0) {
            applyValues(
                    participants,
                    reader.readMap(source -> source.readList(ByteReader::readString)),
                    (participant, secrets) -> participant.withSigningSecrets(participant.signingSecret(), secrets));
        }
        if ((levelAndFlags & HAS_CREDIT_APPROVAL_URLS) != 0) {
            applyValues(participants, reader.readMap(ByteReader::readString), Participant::withCreditApprovalUrl);
        }
        if ((levelAndFlags & HAS_ACCOUNT_RULES) != 0) {
            applyValues(participants, reader.readMap(ParticipantControls::readFrom), Participant::withControls);
            settings = settings.withRegisteredCurrencies(reader.readList(ByteReader::readString));
        }
        if ((levelAndFlags & HAS_DELIVERIES) != 0) {
            applyValues(participants, reader.readMap(Delivery::readFrom), Participant::withDelivery);
        }
        if ((levelAndFlags & HAS_CAPS) != 0) {
            settings = settings.withCaps(NetDebitCap.readCaps(reader));
        }
        return settings.withOnlyParticipants(participants).withFeatureLevel((int) levelAndFlags);
    }

    private static void writeString(String value, ByteWriter writer) {
        writer.writeString(value);
    }

    /** Returns, by participant name, the values of a field that differ from {@code defaultValue}. */
    private static <V> Map<String, V> collectValues(
            Settings settings, Function<Participant, @Nullable V> getter, @Nullable V defaultValue) {
        Map<String, V> valuesByName = new TreeMap<>();
        for (Participant participant : settings.participants().values()) {
            V value = getter.apply(participant);
            if (value != null && !value.equals(defaultValue)) {
                valuesByName.put(participant.name(), value);
            }
        }
        return valuesByName;
    }

    private static <V> void applyValues(
            Map<String, Participant> participants,
            Map<String, V> valuesByName,
            BiFunction<Participant, V, Participant> setter) {
        for (var entry : valuesByName.entrySet()) {
            Participant participant = participants.get(entry.getKey());
            if (participant == null) {
                throw new MalformedDataException(
                        "participant=%s has a setting but does not exist".formatted(entry.getKey()));
            }
            participants.put(entry.getKey(), setter.apply(participant, entry.getValue()));
        }
    }
}
