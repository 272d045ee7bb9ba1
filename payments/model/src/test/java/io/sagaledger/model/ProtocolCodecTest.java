package io.sagaledger.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.api.Operations;
import io.sagaledger.model.api.RequestFormat;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.EventSubscribers;
import io.sagaledger.replica.machine.MachineStatistics;
import io.sagaledger.replica.machine.RequestRow;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;

class ProtocolCodecTest {
    @Property
    void roundTripsEveryRequest(@ForAll Random random) throws ReflectiveOperationException {
        Request request = (Request) generateValue(Request.class, random);
        ByteReader reader = new ByteReader(encodeValue(request, Request::writeTo));
        assertThat(Operations.readRequest(reader))
                .hasSameClassAs(request)
                .usingRecursiveComparison()
                .withEqualsForType(CreateTransfer::equals, CreateTransfer.class)
                .withEqualsForType(BitSet::equals, BitSet.class)
                .isEqualTo(request);
        assertThat(reader.hasRemaining()).isFalse();
    }

    @Property
    void showsTheFieldsOfATransferThroughAReusedRow(@ForAll Random random) throws ReflectiveOperationException {
        var row = new RequestRow();
        for (int count = 0; count < 3; count++) {
            var expected = (TransferFields) generateValue(TransferFields.class, random);
            row.setBody(expected.toRequest(), RequestFormat.INSTANCE);

            var view = (CreateTransfer) row.viewRequest(RequestFormat.INSTANCE);

            assertThat(new TransferFields(
                            view.account(),
                            view.packedKey(),
                            view.payee(),
                            view.amount(),
                            view.timeoutMillis(),
                            view.reference(),
                            view.hold(),
                            view.waitForOutcome(),
                            view.currency(),
                            view.attributes(),
                            view.attestation()))
                    .isEqualTo(expected);
        }
    }

    @Property
    void roundTripsEveryResponse(@ForAll Random random) throws ReflectiveOperationException {
        Response response = (Response) generateValue(Response.class, random);
        ByteReader reader = new ByteReader(encodeValue(response, ResponseCodec::writeResponse));
        assertThat(ResponseCodec.readResponse(reader)).isEqualTo(response);
        assertThat(reader.hasRemaining()).isFalse();
    }

    @Property(tries = 5_000)
    void throwsOnlyMalformedDataForCorruptBytes(@ForAll Random random) throws ReflectiveOperationException {
        decodeCorrupted(
                encodeValue((Request) generateValue(Request.class, random), Request::writeTo),
                random,
                Operations::readRequest);
        decodeCorrupted(
                encodeValue((Response) generateValue(Response.class, random), ResponseCodec::writeResponse),
                random,
                ResponseCodec::readResponse);
    }

    @Test
    void namesAnUnknownOperationBeforeReadingTheColumnsThatFollowIt() {
        assertThatThrownBy(() -> RequestFormat.INSTANCE.getLayout(255))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("code=255 is not a known operation");
    }

    /** The fields of a {@link CreateTransfer}, which is a view of a row. */
    record TransferFields(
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
            Response.Attestation attestation) {
        TransferFields {
            attestation = attestation.isPresent() ? attestation : Response.Attestation.NONE;
        }

        CreateTransfer toRequest() {
            return new CreateTransfer(account, packedKey, payee, amount, timeoutMillis, reference, hold, waitForOutcome)
                    .withOptions(currency, attributes)
                    .withAttestation(attestation);
        }
    }

    private static void decodeCorrupted(byte[] bytes, Random random, Consumer<ByteReader> decoder) {
        assertThatThrownBy(() -> decoder.accept(new ByteReader(bytes, 0, random.nextInt(bytes.length))))
                .isInstanceOf(MalformedDataException.class);
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        Throwable thrown = catchThrowable(() -> decoder.accept(new ByteReader(bytes)));
        if (thrown != null) {
            assertThat(thrown).isInstanceOf(MalformedDataException.class);
        }
    }

    private static <T> byte[] encodeValue(T value, BiConsumer<T, ByteWriter> encoder) {
        ByteWriter writer = new ByteWriter();
        encoder.accept(value, writer);
        return writer.toByteArray();
    }

    /** Generates values by reflection, so that a new variant or component is covered without a change here. */
    private static Object generateValue(Type type, Random random) throws ReflectiveOperationException {
        if (type instanceof ParameterizedType generic) {
            Type[] arguments = generic.getActualTypeArguments();
            Object first = generateValue(arguments[0], random);
            Object second = generateValue(arguments[arguments.length - 1], random);
            if (generic.getRawType().equals(Patch.class)) {
                return random.nextBoolean() ? new Patch<>(true, random.nextBoolean() ? first : null) : Patch.ofAbsent();
            }
            return generic.getRawType().equals(List.class)
                    ? List.of(first, second)
                    : arguments[0] == String.class ? TreePMap.singleton((String) first, second) : TreePMap.empty();
        }
        return switch (type.getTypeName()) {
            case "long", "java.lang.Long" -> random.nextLong() >>> random.nextInt(64);
            case "int", "java.lang.Integer" -> random.nextInt(100_000);
            case "boolean", "java.lang.Boolean" -> random.nextBoolean();
            case "long[]" -> random.longs(3).toArray();
            case "byte[]" -> new byte[] {(byte) random.nextInt()};
            case "java.util.UUID" -> new UUID(random.nextLong(), random.nextLong());
            case "java.lang.String" ->
                random.nextBoolean()
                        ? new UUID(random.nextLong(), random.nextLong()).toString()
                        : "\u20ac" + random.nextInt();
            case "io.sagaledger.model.Metadata" ->
                random.nextBoolean()
                        ? Metadata.EMPTY
                        : Metadata.of(Map.of("key", (String) generateValue(String.class, random)));
            case "io.sagaledger.model.PackedKey" -> PackedKey.of((String) generateValue(String.class, random));
            case "io.sagaledger.model.operation.transfer.EventSubscribers" ->
                EventSubscribers.of(
                        List.of(random.nextInt(200), random.nextInt(1 << 24, Integer.MAX_VALUE)),
                        List.of(random.nextInt(200)));
            default -> generateInstance((Class<?>) type, random);
        };
    }

    private static Object generateInstance(Class<?> type, Random random) throws ReflectiveOperationException {
        if (type.isEnum()) {
            return type.getEnumConstants()[random.nextInt(type.getEnumConstants().length)];
        }
        if (type == MachineStatistics.class) {
            return generateInstance(SagaStatistics.class, random);
        }
        if (type.isInterface() && Request.class.isAssignableFrom(type)) {
            var specs = Operations.ALL.stream()
                    .filter(spec -> type.isAssignableFrom(spec.type()))
                    .toList();
            return generateInstance(specs.get(random.nextInt(specs.size())).type(), random);
        }
        if (type == CreateTransfer.class) {
            return ((TransferFields) generateInstance(TransferFields.class, random)).toRequest();
        }
        if (type.isSealed()) {
            return generateInstance(
                    type.getPermittedSubclasses()[random.nextInt(type.getPermittedSubclasses().length)], random);
        }
        List<Object> arguments = new ArrayList<>();
        for (RecordComponent component : type.getRecordComponents()) {
            boolean isNull = component.getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextBoolean();
            arguments.add(isNull ? null : generateValue(component.getGenericType(), random));
        }
        Class<?>[] componentTypes = Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        Object instance = type.getDeclaredConstructor(componentTypes).newInstance(arguments.toArray());
        return instance instanceof Settings settings ? rebuildParticipantIndexes(settings) : instance;
    }

    /** The keys of both participant maps derive from their values. */
    private static Settings rebuildParticipantIndexes(Settings settings) {
        return Settings.EMPTY
                .withVersion(settings.version())
                .withParticipants(settings.participants())
                .withTokens(settings.tokens())
                .withFees(settings.fees())
                .withProperties(settings.properties())
                .withRetention(settings.retention())
                .withOperatorTokens(settings.operatorTokens())
                .withRegisteredCurrencies(settings.registeredCurrencies())
                .withFeatureLevel(settings.featureLevel());
    }
}
