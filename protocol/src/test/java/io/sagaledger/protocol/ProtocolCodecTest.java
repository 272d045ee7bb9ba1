package io.sagaledger.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.MalformedDataException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProtocolCodecTest {
    @Property
    void roundTripsEveryRequest(@ForAll Random random) throws ReflectiveOperationException {
        Request request = (Request) generateValue(Request.class, random);
        ByteReader reader = new ByteReader(encodeValue(request, RequestCodec::writeRequest));
        assertThat(RequestCodec.readRequest(reader))
                .hasSameClassAs(request)
                .usingRecursiveComparison()
                .isEqualTo(request);
        assertThat(reader.hasRemaining()).isFalse();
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
                encodeValue((Request) generateValue(Request.class, random), RequestCodec::writeRequest),
                random,
                RequestCodec::readRequest);
        decodeCorrupted(
                encodeValue((Response) generateValue(Response.class, random), ResponseCodec::writeResponse),
                random,
                ResponseCodec::readResponse);
    }

    @Property
    void encodesUuidKeyIn17Bytes(@ForAll long high, @ForAll long low) {
        String key = new UUID(high, low).toString();
        byte[] bytes = encodeValue(key, KeyCodec::writeKey);
        assertThat(bytes).hasSize(17);
        assertThat(KeyCodec.readKey(new ByteReader(bytes))).isEqualTo(key);
    }

    @Property
    void preservesKeyThatDiffersFromUuidInOneCharacter(@ForAll Random random) {
        String key = replaceCharacter(new UUID(random.nextLong(), random.nextLong()).toString(), random);
        assertThat(KeyCodec.readKey(new ByteReader(encodeValue(key, KeyCodec::writeKey))))
                .isEqualTo(key);
    }

    @Property
    void parsesOnlyTheCanonicalFormOfTransferId(@ForAll Random random) {
        TransferId id =
                new TransferId(random.nextInt(300), random.nextLong(1L << 50), random.nextLong() >> random.nextInt(64));
        assertThat(id.toApiString()).matches("[0-9a-f][-0-9a-f]+");
        assertThat(TransferId.parse(id.toApiString())).isEqualTo(id);

        String modified = replaceCharacter(id.toApiString(), random);
        TransferId parsed = TransferId.parse(modified);
        assertThat(parsed == null || parsed.toApiString().equals(modified)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "-",
                "--",
                "1-1-",
                "1--0000000000000000",
                "01-1-0000000000000000",
                "ffffffff-1-0000000000000000",
                "unknown"
            })
    void rejectsMalformedTransferId(String text) {
        assertThat(TransferId.parse(text)).isNull();
    }

    private static String replaceCharacter(String text, Random random) {
        String replacements = "0aAFg-+ \u00e9\u0661";
        StringBuilder builder = new StringBuilder(text);
        builder.setCharAt(random.nextInt(text.length()), replacements.charAt(random.nextInt(replacements.length())));
        return builder.toString();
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
            return generic.getRawType().equals(List.class) ? List.of(first, second) : Map.of(first, second);
        }
        return switch (type.getTypeName()) {
            case "long" -> random.nextLong() >>> random.nextInt(64);
            case "int" -> random.nextInt(100_000);
            case "boolean" -> random.nextBoolean();
            case "long[]" -> random.longs(3).toArray();
            case "java.lang.String" ->
                random.nextBoolean()
                        ? new UUID(random.nextLong(), random.nextLong()).toString()
                        : "\u20ac" + random.nextInt();
            default -> generateInstance((Class<?>) type, random);
        };
    }

    private static Object generateInstance(Class<?> type, Random random) throws ReflectiveOperationException {
        if (type.isEnum()) {
            return type.getEnumConstants()[random.nextInt(type.getEnumConstants().length)];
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
        return type.getConstructor(componentTypes).newInstance(arguments.toArray());
    }
}
