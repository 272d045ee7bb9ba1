package io.sagaledger.model;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.MachineSettings;
import io.sagaledger.replica.machine.Principal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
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
 * @param caps by {@link NetDebitCap#toId cap id}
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
        List<String> registeredCurrencies,
        PSortedMap<Long, NetDebitCap> caps)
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
            List.of(),
            TreePMap.empty());

    /** The versions from this one on follow a forced recovery or a restore. */
    public static final long FIRST_RECOVERED_VERSION = 1 << 24;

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
            ParticipantControls controls,
            Delivery delivery) {
        public Participant(int id, String name, @Nullable String approvalUrl, String signingSecret) {
            this(
                    id,
                    name,
                    approvalUrl,
                    signingSecret,
                    Quotas.NONE,
                    0,
                    List.of(),
                    null,
                    ParticipantControls.NONE,
                    Delivery.DEFAULT);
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
                    controls,
                    delivery);
        }

        public Participant withCreditApprovalUrl(@Nullable String url) {
            return new Participant(
                    id,
                    name,
                    approvalUrl,
                    signingSecret,
                    quotas,
                    quotasVersion,
                    previousSigningSecrets,
                    url,
                    controls,
                    delivery);
        }

        /** Returns whether the participant is asked in {@code role} and told the outcomes, by push or by pull. */
        public boolean approvesRole(ApprovalRole role) {
            return (role == ApprovalRole.PAYER ? delivery.pullsDebits() : delivery.pullsCredits())
                    || findEndpointUrl(role) != null;
        }

        /** Returns the role whose endpoint gets the notices of recalls, preferably {@code side}, or null without an endpoint. A stream gets them always. */
        public @Nullable ApprovalRole findRecallEndpoint(ApprovalRole side) {
            if (pullsMessages() || findEndpointUrl(side) != null) {
                return side;
            }
            ApprovalRole otherSide = side == ApprovalRole.PAYER ? ApprovalRole.PAYEE : ApprovalRole.PAYER;
            return findEndpointUrl(otherSide) == null ? null : otherSide;
        }

        public boolean pullsMessages() {
            return delivery.pull();
        }

        public int maxStreams() {
            return delivery.maxStreams();
        }

        /** Returns null if nothing is posted to the participant in {@code role}. */
        public @Nullable String findEndpointUrl(ApprovalRole role) {
            if (pullsMessages()) {
                return null;
            }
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
                    newControls,
                    delivery);
        }

        public Participant withDelivery(Delivery newDelivery) {
            return new Participant(
                    id,
                    name,
                    approvalUrl,
                    signingSecret,
                    quotas,
                    quotasVersion,
                    previousSigningSecrets,
                    creditApprovalUrl,
                    controls,
                    newDelivery);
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
                    ParticipantControls.NONE,
                    Delivery.DEFAULT);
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

    /**
     * Returns the id of the participant {@code name} that this version adds. Ids are consecutive only while no participant can have been lost.
     * A lost generation whose clocks were ahead can have used this version, so from level 4 the id also depends on {@code name}.
     */
    public int selectParticipantId(String name) {
        if (version < FIRST_RECOVERED_VERSION) {
            return participants.size() + 1;
        }
        long number = featureLevel < FeatureLevel.LEVEL_4
                ? version
                : version + Integer.toUnsignedLong(Hashing.komihash5_0().hashCharsToInt(name));
        while (participantsById.containsKey(toId(number))) {
            number++;
        }
        return toId(number);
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
        return copyWith(copy -> copy.version = newVersion);
    }

    public Settings withParticipant(Participant participant) {
        return copyWith(copy -> {
            copy.participants = participants.plus(participant.name(), participant);
            copy.participantsById = participantsById.plus(participant.id(), participant);
            Participant previous = participants.get(participant.name());
            if (previous != null
                    && previous.controls()
                            .idRanges()
                            .equals(participant.controls().idRanges())) {
                return;
            }
            copy.idRanges = getIdRangesExcept(participant.name());
            for (IdRange range : participant.controls().idRanges()) {
                copy.idRanges = copy.idRanges.plus(range.from(), range);
            }
        });
    }

    /** Adds or replaces each of {@code newParticipants}. */
    public Settings withParticipants(Map<String, Participant> newParticipants) {
        Settings result = this;
        for (Participant participant : newParticipants.values()) {
            result = result.withParticipant(participant);
        }
        return result;
    }

    /** Replaces all participants. It builds each index at once, because adding an entry copies a path of its tree. */
    Settings withOnlyParticipants(SortedMap<String, Participant> byName) {
        SortedMap<Integer, Participant> byId = new TreeMap<>();
        SortedMap<Long, IdRange> ranges = new TreeMap<>();
        for (Participant participant : byName.values()) {
            byId.put(participant.id(), participant);
            participant.controls().idRanges().forEach(range -> ranges.put(range.from(), range));
        }
        return copyWith(copy -> {
            copy.participants = TreePMap.fromSortedMap(byName);
            copy.participantsById = TreePMap.fromSortedMap(byId);
            copy.idRanges = TreePMap.fromSortedMap(ranges);
        });
    }

    public Settings withTokens(Map<String, Principal> newTokens) {
        return copyWith(copy -> copy.tokens = toSorted(newTokens));
    }

    public Settings withFees(Map<String, FeeSchedule> newFees) {
        return copyWith(copy -> copy.fees = toSorted(newFees));
    }

    public Settings withProperties(Map<String, String> newProperties) {
        return copyWith(copy -> copy.properties = toSorted(newProperties));
    }

    public Settings withRetention(@Nullable Retention newRetention) {
        return copyWith(copy -> copy.retention = newRetention);
    }

    public Settings withFeatureLevel(int newFeatureLevel) {
        return copyWith(copy -> copy.featureLevel = newFeatureLevel);
    }

    public Settings withOperatorTokens(OperatorTokens newTokens) {
        return copyWith(copy -> copy.operatorTokens = newTokens);
    }

    public Settings withRegisteredCurrencies(List<String> codes) {
        return copyWith(copy -> copy.registeredCurrencies = codes);
    }

    public Settings withCaps(PSortedMap<Long, NetDebitCap> newCaps) {
        return copyWith(copy -> copy.caps = newCaps);
    }

    /** Returns equal settings that take additional memory only where they differ from {@code base}. */
    public Settings shareStructureWith(Settings base) {
        return copyWith(copy -> {
            copy.participants = applyDifferences(base.participants, participants);
            copy.participantsById = applyDifferences(base.participantsById, participantsById);
            copy.tokens = applyDifferences(base.tokens, tokens);
            copy.properties = applyDifferences(base.properties, properties);
            copy.idRanges = applyDifferences(base.idRanges, idRanges);
            copy.caps = applyDifferences(base.caps, caps);
        });
    }

    /** Returns a map that equals {@code target}, and keeps the nodes and values of {@code base} that it can. */
    @SuppressWarnings("ReferenceEquality") // Comparing the contents takes linear time.
    private static <K, V> PSortedMap<K, V> applyDifferences(PSortedMap<K, V> base, PSortedMap<K, V> target) {
        if (base == target) {
            return base;
        }
        PSortedMap<K, V> result = base;
        for (K key : base.keySet()) {
            if (!target.containsKey(key)) {
                result = result.minus(key);
            }
        }
        for (Map.Entry<K, V> entry : target.entrySet()) {
            if (!entry.getValue().equals(base.get(entry.getKey()))) {
                result = result.plus(entry.getKey(), entry.getValue());
            }
        }
        return result;
    }

    private static <V> PSortedMap<String, V> toSorted(Map<String, V> map) {
        return map instanceof PSortedMap<String, V> sorted ? sorted : TreePMap.from(map);
    }

    public void writeTo(ByteWriter writer) {
        SettingsCodec.writeSettings(this, writer);
    }

    public static Settings readFrom(ByteReader reader) {
        return SettingsCodec.readSettings(reader);
    }

    private Settings copyWith(Consumer<Builder> change) {
        var copy = new Builder(this);
        change.accept(copy);
        return new Settings(
                copy.version,
                copy.participants,
                copy.participantsById,
                copy.tokens,
                copy.fees,
                copy.properties,
                copy.retention,
                copy.featureLevel,
                copy.operatorTokens,
                copy.idRanges,
                copy.registeredCurrencies,
                copy.caps);
    }

    private static final class Builder {
        private long version;
        private PSortedMap<String, Participant> participants;
        private PSortedMap<Integer, Participant> participantsById;
        private PSortedMap<String, Principal> tokens;
        private PSortedMap<String, FeeSchedule> fees;
        private PSortedMap<String, String> properties;
        private @Nullable Retention retention;
        private int featureLevel;
        private OperatorTokens operatorTokens;
        private PSortedMap<Long, IdRange> idRanges;
        private List<String> registeredCurrencies;
        private PSortedMap<Long, NetDebitCap> caps;

        Builder(Settings source) {
            version = source.version;
            participants = source.participants;
            participantsById = source.participantsById;
            tokens = source.tokens;
            fees = source.fees;
            properties = source.properties;
            retention = source.retention;
            featureLevel = source.featureLevel;
            operatorTokens = source.operatorTokens;
            idRanges = source.idRanges;
            registeredCurrencies = source.registeredCurrencies;
            caps = source.caps;
        }
    }
}
