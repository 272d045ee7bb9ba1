package io.sagaledger.model;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.replica.machine.MachineSettings;
import io.sagaledger.replica.machine.Principal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The immutable cluster-wide settings. Every shard holds a copy. The maps are persistent, so a change takes logarithmic time, and
 * sorted, so they iterate in the same order in every process.
 *
 * @param participants by name
 * @param participantsById an index of {@code participants}
 * @param tokens by the hexadecimal SHA-256 hash of the secret
 * @param fees by currency
 * @param properties values that the ledger does not interpret, such as shard placement
 * @param retention null until it is set; each node's default applies meanwhile
 * @param featureLevel the level that the operator has finalized, or 0
 * @param idRanges an index of the ranges of all participants, by their first id
 * @param registeredCurrencies the sorted codes that new accounts may have besides those of ISO 4217
 */
public record Settings(
        long version,
        PSortedMap<String, Participant> participants,
        PSortedMap<Integer, Participant> participantsById,
        PSortedMap<String, Principal> tokens,
        PSortedMap<String, FeeSchedule> fees,
        PSortedMap<String, String> properties,
        @Nullable Retention retention,
        int featureLevel,
        OperatorTokens operatorTokens,
        PSortedMap<Long, IdRange> idRanges,
        List<String> registeredCurrencies)
        implements MachineSettings {
    public static final Settings EMPTY = new Settings(
            0,
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            null,
            0,
            OperatorTokens.INITIAL,
            TreePMap.empty(),
            List.of());

    /** The versions from this one on follow a forced recovery or a restore. */
    public static final long FIRST_RECOVERED_VERSION = 1 << 24;

    /** Set in the encoded feature level if {@code operatorTokens} follow. Levels 1 and 2 end at the feature level. */
    private static final long HAS_OPERATOR_TOKENS = 1L << Integer.SIZE;

    /** Like {@link #HAS_OPERATOR_TOKENS}, for the participants' previous signing secrets. */
    private static final long HAS_PREVIOUS_SECRETS = HAS_OPERATOR_TOKENS << 1;

    /** Like {@link #HAS_OPERATOR_TOKENS}, for the participants' credit approval URLs. */
    private static final long HAS_CREDIT_APPROVAL_URLS = HAS_OPERATOR_TOKENS << 2;

    /** Like {@link #HAS_OPERATOR_TOKENS}, for the participants' controls and the registered currencies. */
    private static final long HAS_ACCOUNT_RULES = HAS_OPERATOR_TOKENS << 3;

    /** Ids have 31 bits. */
    private static final long RECOVERED_ID_COUNT = (1L << 31) - FIRST_RECOVERED_VERSION;

    /**
     * A member bank. Ids start at 1.
     *
     * @param quotasVersion the settings version at which {@code quotas} last changed
     * @param previousSigningSecrets those that are rotated out but not retired, oldest first
     */
    public record Participant(
            int id,
            String name,
            @Nullable String approvalUrl,
            String signingSecret,
            Quotas quotas,
            long quotasVersion,
            List<String> previousSigningSecrets,
            @Nullable String creditApprovalUrl,
            ParticipantControls controls) {
        public Participant(int id, String name, @Nullable String approvalUrl, String signingSecret) {
            this(id, name, approvalUrl, signingSecret, Quotas.NONE, 0, List.of(), null, ParticipantControls.NONE);
        }

        public Participant withSigningSecrets(String newSecret, List<String> previousSecrets) {
            return new Participant(
                    id,
                    name,
                    approvalUrl,
                    newSecret,
                    quotas,
                    quotasVersion,
                    previousSecrets,
                    creditApprovalUrl,
                    controls);
        }

        public Participant withCreditApprovalUrl(@Nullable String url) {
            return new Participant(
                    id, name, approvalUrl, signingSecret, quotas, quotasVersion, previousSigningSecrets, url, controls);
        }

        /** Returns null if the participant is not asked in {@code role}. */
        public @Nullable String findEndpointUrl(ApprovalRole role) {
            return role == ApprovalRole.PAYER ? approvalUrl : creditApprovalUrl;
        }

        public Participant withControls(ParticipantControls newControls) {
            return new Participant(
                    id,
                    name,
                    approvalUrl,
                    signingSecret,
                    quotas,
                    quotasVersion,
                    previousSigningSecrets,
                    creditApprovalUrl,
                    newControls);
        }

        /** Returns every secret that signs a post, oldest first. */
        public List<String> listSigningSecrets() {
            return Stream.concat(previousSigningSecrets.stream(), Stream.of(signingSecret))
                    .toList();
        }

        void writeTo(ByteWriter writer) {
            writer.writeVarLong(id);
            writer.writeString(name);
            writer.writeNullableString(approvalUrl);
            writer.writeString(signingSecret);
            quotas.writeTo(writer);
            writer.writeVarLong(quotasVersion);
        }

        static Participant readFrom(ByteReader reader) {
            return new Participant(
                    reader.readVarInt(),
                    reader.readString(),
                    reader.readNullableString(),
                    reader.readString(),
                    Quotas.readFrom(reader),
                    reader.readVarLong(),
                    List.of(),
                    null,
                    ParticipantControls.NONE);
        }

        /** Omits the signing secret, and the URL, which can contain a credential. */
        @Override
        public String toString() {
            return "Participant[id=%d, name=%s]".formatted(id, name);
        }
    }

    public record FeeSchedule(long fixed, int basisPoints) {
        public static final FeeSchedule NONE = new FeeSchedule(0, 0);
        public static final int BASIS_POINTS_PER_UNIT = 10_000;

        public void writeTo(ByteWriter writer) {
            writer.writeVarLong(fixed);
            writer.writeVarLong(basisPoints);
        }

        public static FeeSchedule readFrom(ByteReader reader) {
            return new FeeSchedule(reader.readVarLong(), reader.readVarInt());
        }
    }

    /** Returns a participant that is known to exist. Participants are never deleted. */
    public Participant getParticipant(String name) {
        return Objects.requireNonNull(participants.get(name), () -> "participant=" + name + " does not exist");
    }

    /** Returns a range that overlaps {@code range} and is not one of the participant {@code exceptName}, or null. */
    public @Nullable IdRange findOverlappingRange(IdRange range, @Nullable String exceptName) {
        Map.Entry<Long, IdRange> preceding =
                (exceptName == null ? idRanges : getIdRangesExcept(exceptName)).floorEntry(range.to());
        return preceding != null && preceding.getValue().to() >= range.from() ? preceding.getValue() : null;
    }

    private PSortedMap<Long, IdRange> getIdRangesExcept(String name) {
        Participant participant = participants.get(name);
        return participant == null
                ? idRanges
                : idRanges.minusAll(participant.controls().idRanges().stream()
                        .map(IdRange::from)
                        .toList());
    }

    /** Returns whether a new account may have {@code currency}. */
    public boolean isKnownCurrency(String currency) {
        return Collections.binarySearch(IsoCurrencies.CODES, currency) >= 0
                || Collections.binarySearch(registeredCurrencies, currency) >= 0;
    }

    /** Returns the id of a participant that this version adds. Ids are consecutive only while no participant can have been lost. */
    public int selectParticipantId() {
        return version < FIRST_RECOVERED_VERSION ? participants.size() + 1 : toId(version);
    }

    /** Returns the id of a token that {@code version} adds. After a recovery, versions follow the clock and ids wrap around. */
    public static int toId(long version) {
        return (int)
                (version < FIRST_RECOVERED_VERSION ? version : FIRST_RECOVERED_VERSION + version % RECOVERED_ID_COUNT);
    }

    /** Returns settings of this version without content, to which an excerpt adds its part. */
    public Settings createEmptyExcerpt() {
        return EMPTY.withVersion(version);
    }

    public Settings withVersion(long newVersion) {
        return new Settings(
                newVersion,
                participants,
                participantsById,
                tokens,
                fees,
                properties,
                retention,
                featureLevel,
                operatorTokens,
                idRanges,
                registeredCurrencies);
    }

    public Settings withParticipant(Participant participant) {
        PSortedMap<Long, IdRange> newRanges = getIdRangesExcept(participant.name());
        for (IdRange range : participant.controls().idRanges()) {
            newRanges = newRanges.plus(range.from(), range);
        }
        return new Settings(
                version,
                participants.plus(participant.name(), participant),
                participantsById.plus(participant.id(), participant),
                tokens,
                fees,
                properties,
                retention,
                featureLevel,
                operatorTokens,
                newRanges,
                registeredCurrencies);
    }

    /** Adds or replaces each of {@code newParticipants}. */
    public Settings withParticipants(Map<String, Participant> newParticipants) {
        Settings result = this;
        for (Participant participant : newParticipants.values()) {
            result = result.withParticipant(participant);
        }
        return result;
    }

    public Settings withTokens(Map<String, Principal> newTokens) {
        return new Settings(
                version,
                participants,
                participantsById,
                toSorted(newTokens),
                fees,
                properties,
                retention,
                featureLevel,
                operatorTokens,
                idRanges,
                registeredCurrencies);
    }

    public Settings withFees(Map<String, FeeSchedule> newFees) {
        return new Settings(
                version,
                participants,
                participantsById,
                tokens,
                toSorted(newFees),
                properties,
                retention,
                featureLevel,
                operatorTokens,
                idRanges,
                registeredCurrencies);
    }

    public Settings withProperties(Map<String, String> newProperties) {
        return new Settings(
                version,
                participants,
                participantsById,
                tokens,
                fees,
                toSorted(newProperties),
                retention,
                featureLevel,
                operatorTokens,
                idRanges,
                registeredCurrencies);
    }

    public Settings withRetention(@Nullable Retention newRetention) {
        return new Settings(
                version,
                participants,
                participantsById,
                tokens,
                fees,
                properties,
                newRetention,
                featureLevel,
                operatorTokens,
                idRanges,
                registeredCurrencies);
    }

    public Settings withFeatureLevel(int newFeatureLevel) {
        return new Settings(
                version,
                participants,
                participantsById,
                tokens,
                fees,
                properties,
                retention,
                newFeatureLevel,
                operatorTokens,
                idRanges,
                registeredCurrencies);
    }

    public Settings withOperatorTokens(OperatorTokens newTokens) {
        return new Settings(
                version,
                participants,
                participantsById,
                tokens,
                fees,
                properties,
                retention,
                featureLevel,
                newTokens,
                idRanges,
                registeredCurrencies);
    }

    public Settings withRegisteredCurrencies(List<String> codes) {
        return new Settings(
                version,
                participants,
                participantsById,
                tokens,
                fees,
                properties,
                retention,
                featureLevel,
                operatorTokens,
                idRanges,
                codes);
    }

    private static <V> PSortedMap<String, V> toSorted(Map<String, V> map) {
        return map instanceof PSortedMap<String, V> sorted ? sorted : TreePMap.from(map);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(version);
        writer.writeMap(participants, Participant::writeTo);
        writer.writeMap(tokens, Principal::writeTo);
        writer.writeMap(fees, FeeSchedule::writeTo);
        writer.writeMap(properties, (value, target) -> target.writeString(value));
        writer.writeNullable(retention, Retention::writeTo);
        boolean hasOperatorTokens = !operatorTokens.equals(OperatorTokens.INITIAL);
        Map<String, List<String>> previousSecrets = participants.values().stream()
                .filter(participant -> !participant.previousSigningSecrets().isEmpty())
                .collect(Collectors.toMap(Participant::name, Participant::previousSigningSecrets));
        Map<String, String> creditApprovalUrls = participants.values().stream()
                .filter(participant -> participant.creditApprovalUrl() != null)
                .collect(Collectors.toMap(Participant::name, Participant::creditApprovalUrl));
        Map<String, ParticipantControls> controls = participants.values().stream()
                .filter(participant -> !participant.controls().equals(ParticipantControls.NONE))
                .collect(Collectors.toMap(Participant::name, Participant::controls));
        boolean hasAccountRules = !controls.isEmpty() || !registeredCurrencies.isEmpty();
        writer.writeVarLong(featureLevel
                | (hasAccountRules ? HAS_ACCOUNT_RULES : 0)
                | (creditApprovalUrls.isEmpty() ? 0 : HAS_CREDIT_APPROVAL_URLS)
                | (hasOperatorTokens ? HAS_OPERATOR_TOKENS : 0)
                | (previousSecrets.isEmpty() ? 0 : HAS_PREVIOUS_SECRETS));
        if (hasOperatorTokens) {
            operatorTokens.writeTo(writer);
        }
        if (!previousSecrets.isEmpty()) {
            writer.writeMap(
                    previousSecrets,
                    (secrets, target) -> target.writeList(secrets, (secret, output) -> output.writeString(secret)));
        }
        if (!creditApprovalUrls.isEmpty()) {
            writer.writeMap(creditApprovalUrls, (url, target) -> target.writeString(url));
        }
        if (hasAccountRules) {
            writer.writeMap(controls, ParticipantControls::writeTo);
            writer.writeList(registeredCurrencies, (code, target) -> target.writeString(code));
        }
    }

    public static Settings readFrom(ByteReader reader) {
        Settings settings = EMPTY.withVersion(reader.readVarLong())
                .withParticipants(reader.readMap(Participant::readFrom))
                .withTokens(reader.readMap(Principal::readFrom))
                .withFees(reader.readMap(FeeSchedule::readFrom))
                .withProperties(reader.readMap(ByteReader::readString))
                .withRetention(reader.readNullable(Retention::readFrom));
        long levelAndFlags = reader.readVarLong();
        if ((levelAndFlags & HAS_OPERATOR_TOKENS) != 0) {
            settings = settings.withOperatorTokens(OperatorTokens.readFrom(reader));
        }
        if ((levelAndFlags & HAS_PREVIOUS_SECRETS) != 0) {
            settings = settings.withParticipantValues(
                    reader.readMap(source -> source.readList(ByteReader::readString)),
                    (participant, secrets) -> participant.withSigningSecrets(participant.signingSecret(), secrets));
        }
        if ((levelAndFlags & HAS_CREDIT_APPROVAL_URLS) != 0) {
            settings = settings.withParticipantValues(
                    reader.readMap(ByteReader::readString), Participant::withCreditApprovalUrl);
        }
        if ((levelAndFlags & HAS_ACCOUNT_RULES) != 0) {
            settings = settings.withParticipantValues(
                            reader.readMap(ParticipantControls::readFrom), Participant::withControls)
                    .withRegisteredCurrencies(reader.readList(ByteReader::readString));
        }
        return settings.withFeatureLevel((int) levelAndFlags);
    }

    /** Sets a field that is encoded apart from the participants. */
    private <V> Settings withParticipantValues(
            Map<String, V> valuesByName, BiFunction<Participant, V, Participant> setter) {
        Settings result = this;
        for (var entry : valuesByName.entrySet()) {
            Participant participant = participants.get(entry.getKey());
            if (participant == null) {
                throw new MalformedDataException(
                        "participant=%s has a setting but does not exist".formatted(entry.getKey()));
            }
            result = result.withParticipant(setter.apply(participant, entry.getValue()));
        }
        return result;
    }
}
