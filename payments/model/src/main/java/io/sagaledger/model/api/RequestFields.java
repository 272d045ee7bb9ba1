package io.sagaledger.model.api;

import io.sagaledger.model.AliasHasher;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Response;
import io.sagaledger.model.TimeRange;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The inputs of one call of a route. A getter validates its field, and throws an exception that refuses the call and names it. */
public interface RequestFields {
    /** The largest integer that every JSON implementation represents exactly. */
    long MAX_INTEGER = (1L << 53) - 1;

    int getShardCount();

    AliasHasher getAliasHasher();

    /** Returns whether the field is present, even as null. */
    boolean isPresent(Field field);

    /** Returns whether the field is present and not null. */
    boolean hasValue(Field field);

    /** Like {@link #hasValue}, for a field that must be an object. */
    boolean hasObject(Field field);

    /** Returns a required integer. Only a field of the body can be negative. */
    long getInteger(Field field, long minimum, long maximum);

    boolean getBoolean(Field field);

    /** Returns whether an optional field with two valid values is set to {@code alternative}. */
    boolean isAlternativeSelected(Field field, String defaultValue, String alternative);

    String getString(Field field);

    /** Returns required free text, whose length is counted in code points. */
    String getText(Field field, int minLength, int maxLength);

    /** Returns the optional {@code metadata}. */
    Metadata getMetadata();

    /** Returns what the gateway has read from an ISO 20022 message. No client can set it. */
    @Nullable
    IsoData getIsoData();

    /** Parses each element of a required array of objects, whose fields must be in {@code allowedFields}. */
    <T> List<T> parseObjects(Field field, FieldSet allowedFields, Function<RequestFields, T> parser);

    /** Returns the required idempotency key in the syntax of the header. */
    String getKeySpelling();

    /** Returns {@link #getKeySpelling} in its canonical form. */
    default PackedKey getPackedKey() {
        return PackedKey.of(getKeySpelling());
    }

    /** Returns the exception that ends the call with {@code problem}. */
    RuntimeException createRefusal(Response.Problem problem);

    /** Returns the exception for a 400 whose detail is the name of {@code field} followed by {@code violation}. */
    default RuntimeException createInvalidField(Field field, String violation) {
        return createRefusal(Response.Problem.ofInvalidField(field.getName(), field.getName() + " " + violation));
    }

    default long getIntegerOrDefault(Field field, long minimum, long maximum, long defaultValue) {
        return hasValue(field) ? getInteger(field, minimum, maximum) : defaultValue;
    }

    /** Returns an optional RFC 3339 time. */
    default long getTimeMillis(Field field, long defaultMillis) {
        return TimeRange.parseMillis(this, field, defaultMillis);
    }

    /** Returns a required account id or amount. */
    default long getPositiveInteger(Field field) {
        return getInteger(field, 1, MAX_INTEGER);
    }

    default boolean getBooleanOrDefault(Field field, boolean defaultValue) {
        return hasValue(field) ? getBoolean(field) : defaultValue;
    }

    /** Returns the change of a setting, which an omitted field leaves and null removes. */
    default <T> Patch<T> getPatch(Field field, Supplier<T> parser) {
        return new Patch<>(isPresent(field), hasValue(field) ? parser.get() : null);
    }
}
