package io.sagaledger.server.format;

import io.sagaledger.codec.Coded;
import io.sagaledger.consensus.NodeIds;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.ExpectedPayment;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.ReplayGuard;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.SagaStatistics;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.EventSubscribers;
import io.sagaledger.model.operation.transfer.MessageWrite;
import io.sagaledger.replica.machine.MachineStatistics;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * Creates values by reflection, so that a new type or component changes the golden bytes. A value depends only on the names of the
 * components that lead to it: reordering a declaration changes no byte, and reordering an encoding does.
 */
public enum SampleGenerator {
    /** Every optional value is present, and every collection has an element. */
    FULL,
    /** Every optional value is absent, every collection is empty, and every boolean is the inverse of that in {@link #FULL}. */
    MINIMAL;

    private static final Map<Class<?>, Class<?>> IMPLEMENTATIONS = Map.of(
            Response.class,
            Response.AccruedFees.class,
            MachineStatistics.class,
            SagaStatistics.class,
            MessageWrite.class,
            AcceptHold.class,
            Request.SettingsWrite.class,
            PutFee.class,
            Request.Fenceable.class,
            PutFee.class);

    private record PayeeHint(int participantId, long currencyNumber) {}

    /** The fields of a {@link CreateTransfer}, which is a view of a row. */
    private record TransferFields(
            long account,
            PackedKey packedKey,
            long payee,
            long amount,
            long timeoutMillis,
            @Nullable String reference,
            boolean hold,
            boolean waitForOutcome,
            @Nullable String currency,
            TransferAttributes attributes,
            PayeeHint payeeHint) {
        CreateTransfer toRequest() {
            // The samples keep the bytes of release 0.4.0. Those of responses pin the newer attributes.
            var releasedAttributes = new TransferAttributes(
                    attributes.metadata(),
                    attributes.refundReasonCode(),
                    attributes.decisionReasonCode(),
                    attributes.voidable(),
                    attributes.group(),
                    null,
                    PartyAliases.NONE,
                    TransactionIdState.NONE,
                    null);
            return new CreateTransfer(account, packedKey, payee, amount, timeoutMillis, reference, hold, waitForOutcome)
                    .withOptions(currency, releasedAttributes)
                    .withAttestation(
                            Response.Attestation.ofHint(payeeHint.participantId(), payeeHint.currencyNumber()));
        }
    }

    /** The fields that a {@link CreateRefund} of release 0.4.0 has. */
    private record RefundFields(
            long account,
            String key,
            long payee,
            long amount,
            TransferId original,
            long originalCapturedAmount,
            long originalFinishedAtMillis,
            Response.RefundTotal storedTotal,
            @Nullable String reasonCode,
            long timeoutMillis) {
        CreateRefund toRequest() {
            return new CreateRefund(
                    account,
                    key,
                    payee,
                    amount,
                    original,
                    originalCapturedAmount,
                    originalFinishedAtMillis,
                    storedTotal,
                    reasonCode,
                    timeoutMillis);
        }
    }

    /** The bit sets that were the components of {@link EventSubscribers} in release 0.5.0. */
    @SuppressWarnings("ArrayRecordComponent") // No instance is compared.
    private record SubscriberFields(long[] outcomeWords, long[] holdWords) {
        EventSubscribers toSubscribers() {
            return EventSubscribers.of(
                    BitSet.valueOf(outcomeWords).stream().boxed().toList(),
                    BitSet.valueOf(holdWords).stream().boxed().toList());
        }
    }

    public <T> T createSample(Class<T> type) {
        return type.cast(createValue(type, ""));
    }

    /** Returns the records that implement the sealed {@code type}. */
    public static <T> Stream<Class<? extends T>> streamVariants(Class<T> type) {
        return Stream.of(type.getPermittedSubclasses()).map(variant -> variant.asSubclass(type));
    }

    public String formatName(Object subject) {
        return subject + "/" + name().toLowerCase(Locale.ROOT);
    }

    <T> T createSample(Class<T> type, String name) {
        return type.cast(createValue(type, name));
    }

    private @Nullable Object createComponent(AnnotatedType type, String path) {
        if (path.equals(".returnKey") || path.equals(".txId")) {
            // Release 0.4.0 has no such component in a decision or a verdict, and the samples keep its bytes.
            return null;
        }
        if (path.equals(".announcement") || path.endsWith(".recalled") || path.equals(".subject")) {
            // Release 0.3.0 has no such component, and the samples keep its bytes.
            return null;
        }
        return this == MINIMAL && type.isAnnotationPresent(Nullable.class) ? null : createValue(type.getType(), path);
    }

    private Object createValue(Type type, String path) {
        if (path.endsWith(".caps")) {
            // Release 0.4.0 has no such component, and the samples keep its bytes.
            return TreePMap.empty();
        }
        if (type.equals(ExpectedPayment.class)) {
            // Release 0.5.0 has no such component, and ExpectedPaymentTest pins it.
            return ExpectedPayment.ANY;
        }
        if (type.equals(ReplayGuard.class)) {
            // Release 0.4.0 has no such component, and the samples keep its bytes.
            return ReplayGuard.NONE;
        }
        if (path.contains(".quotas") && path.endsWith(".aliases")) {
            // Release 0.4.0 has no such component, and QuotasTest pins it.
            return Quotas.UNLIMITED;
        }
        if (type instanceof ParameterizedType generic) {
            return createContainer(generic, path);
        }
        if (type.equals(Delivery.class) || type.equals(Delivery.Change.class)) {
            // Release 0.4.0 has no such component, and the samples keep its bytes.
            return type.equals(Delivery.class) ? Delivery.DEFAULT : Delivery.Change.NONE;
        }
        if ((path.equals(".expectedVersion") && type.equals(Long.class)) || path.equals(".counterparty")) {
            // Release 0.5.0 has no such component, and the samples keep its bytes.
            return null;
        }
        if (path.equals(".waitMillis")) {
            // Release 0.3.0 has no such component, and the samples keep its bytes.
            return 0L;
        }
        if (path.equals(".definitive")) {
            // Release 0.3.0 has no such component, and DefinitiveProblemTest pins it.
            return false;
        }
        if (path.endsWith(".tokenChecksum")) {
            // Only a request has one, and PeerFormatTest pins it.
            return 0;
        }
        int number = 1 + Math.floorMod(path.hashCode(), 9_973);
        return switch (type.getTypeName()) {
            // A term of a log never decreases.
            case "long", "java.lang.Long" -> Long.valueOf(path.endsWith("previous.term") ? 1 : 1_000L * number);
            case "int", "java.lang.Integer" ->
                Integer.valueOf(path.endsWith("ite") ? number % NodeIds.SITE_COUNT : number);
            case "boolean", "java.lang.Boolean" -> Boolean.valueOf((number % 2 == 0) == (this == FULL));
            case "byte[]" -> new byte[] {(byte) number, 1};
            case "int[]" -> IntStream.range(number, number + NodeIds.SITE_COUNT).toArray();
            case "long[]" ->
                LongStream.range(number, number + NodeIds.SITE_COUNT).toArray();
            // Keys have a compact encoding for UUIDs.
            case "java.lang.String" ->
                this == MINIMAL && path.endsWith("key") ? new UUID(number, 1).toString() : "s" + number;
            case "io.sagaledger.model.Metadata" -> Metadata.of(this == FULL ? Map.of("k", "s" + number) : Map.of());
            case "java.util.UUID" -> new UUID(number, 2);
            case "io.sagaledger.model.operation.transfer.CreateTransfer" ->
                ((TransferFields) createInstance(TransferFields.class, path)).toRequest();
            case "io.sagaledger.model.operation.transfer.CreateRefund" ->
                ((RefundFields) createInstance(RefundFields.class, path)).toRequest();
            case "io.sagaledger.model.operation.transfer.EventSubscribers" ->
                ((SubscriberFields) createInstance(SubscriberFields.class, path)).toSubscribers();
            case "io.sagaledger.model.PackedKey" ->
                PackedKey.of((String) createValue(String.class, path.replace("packedKey", "key")));
            default -> createInstance(IMPLEMENTATIONS.getOrDefault((Class<?>) type, (Class<?>) type), path);
        };
    }

    private Object createContainer(ParameterizedType type, String path) {
        Type[] arguments = type.getActualTypeArguments();
        Object first = createValue(arguments[0], path);
        if (type.getRawType().equals(Patch.class)) {
            return this == FULL ? Patch.of(first) : Patch.ofAbsent();
        }
        if (type.getRawType().equals(List.class)) {
            return this == FULL ? List.of(first) : List.of();
        }
        Object value = createValue(arguments[1], path + ".value");
        // The decoder of settings derives the key of a participant from its name.
        Object key = value instanceof Settings.Participant participant && first instanceof String
                ? participant.name()
                : first;
        return TreePMap.fromSortedMap(new TreeMap<>(this == FULL ? Map.of(key, value) : Map.of()));
    }

    private Object createInstance(Class<?> type, String path) {
        if (type.isEnum()) {
            // A new constant has a higher code, so it changes no sample.
            return Stream.of(type.getEnumConstants())
                    .map(Coded.class::cast)
                    .sorted(Comparator.comparingInt(Coded::getCode))
                    .toList()
                    .get(this == FULL ? 1 : 0);
        }
        try {
            Constructor<?> constructor = type.isRecord()
                    ? type.getDeclaredConstructor(Stream.of(type.getRecordComponents())
                            .map(RecordComponent::getType)
                            .toArray(Class<?>[]::new))
                    : type.getDeclaredConstructors()[0];
            constructor.setAccessible(true);
            Stream<?> arguments = type.isRecord()
                    ? Stream.of(type.getRecordComponents())
                            .map(component ->
                                    createComponent(component.getAnnotatedType(), path + "." + component.getName()))
                    : Stream.of(constructor.getGenericParameterTypes()).map(parameter -> createValue(parameter, path));
            return constructor.newInstance(arguments.toArray());
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot create a sample of " + type, exception);
        }
    }
}
