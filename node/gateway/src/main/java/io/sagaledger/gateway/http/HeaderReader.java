package io.sagaledger.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Builds a {@link RequestHead} from the header fields of either HTTP version, and finds those that the API does not support. */
final class HeaderReader {
    /** JSON in other charsets is read as UTF-8, because common clients label ASCII text as ISO-8859-1. */
    private static final Pattern WIDE_CHARSET = Pattern.compile("(?i);\\s*+charset=\"?(utf-?16|utf-?32|ucs-?[24])");

    private static final Map<AsciiString, BiConsumer<HeaderReader, CharSequence>> FIELD_READERS = Map.ofEntries(
            Map.entry(HttpHeaderNames.AUTHORIZATION, HeaderReader::readAuthorization),
            Map.entry(AsciiString.cached("idempotency-key"), HeaderReader::readIdempotencyKey),
            Map.entry(
                    HttpHeaderNames.IF_MATCH, (reader, value) -> reader.ifMatch = reader.ifMatch == null ? value : ""),
            Map.entry(HttpHeaderNames.EXPECT, HeaderReader::readExpectation),
            Map.entry(HttpHeaderNames.CONTENT_TYPE, HeaderReader::readContentType),
            Map.entry(HttpHeaderNames.CONTENT_ENCODING, HeaderReader::readContentEncoding),
            Map.entry(HttpHeaderNames.TRANSFER_ENCODING, HeaderReader::readTransferEncoding),
            Map.entry(
                    AsciiString.cached("incremental"),
                    (reader, value) -> reader.incremental = AsciiString.contentEquals(value, "?1")),
            Map.entry(
                    AsciiString.cached("sagaledger-keep-alive"),
                    (reader, value) -> reader.keepAliveLines = AsciiString.contentEquals(value, "?1")),
            Map.entry(HttpHeaderNames.VIA, (reader, _) -> reader.forwarded = true),
            Map.entry(AsciiString.cached("forwarded"), (reader, _) -> reader.forwarded = true),
            Map.entry(AsciiString.cached("x-forwarded-for"), (reader, _) -> reader.forwarded = true));

    private @Nullable CharSequence authorization;
    private @Nullable CharSequence ifMatch;
    private @Nullable CharSequence contentType;
    private List<CharSequence> idempotencyKeys = List.of();
    private boolean expectsContinue;
    private boolean forwarded;
    private boolean incremental;
    private boolean keepAliveLines;
    private @Nullable HttpViolation violation;

    void readField(AsciiString name, CharSequence value) {
        BiConsumer<HeaderReader, CharSequence> fieldReader = FIELD_READERS.get(name.toLowerCase());
        if (fieldReader != null) {
            fieldReader.accept(this, value);
        }
    }

    RequestHead createHead(String method, String uri, long contentLength, boolean supportsContinue) {
        return new RequestHead(
                method,
                uri,
                authorization,
                idempotencyKeys,
                ifMatch,
                contentType,
                contentLength,
                expectsContinue && supportsContinue && contentLength != 0,
                forwarded,
                incremental,
                keepAliveLines,
                violation);
    }

    private void readAuthorization(CharSequence value) {
        if (authorization != null && !AsciiString.contentEquals(authorization, value)) {
            violation = HttpViolation.ofMalformedRequest("the Authorization header has several values");
        }
        authorization = value;
    }

    private void readIdempotencyKey(CharSequence value) {
        idempotencyKeys = idempotencyKeys.isEmpty() ? List.of(value) : List.of(idempotencyKeys.getFirst(), value);
    }

    private void readExpectation(CharSequence value) {
        if (isEmptyOrEqual(value, HttpHeaderValues.CONTINUE)) {
            expectsContinue |= !value.isEmpty();
        } else {
            violation = new HttpViolation(417, "expectation_failed", "the Expect header supports only 100-continue");
        }
    }

    private void readContentType(CharSequence value) {
        contentType = value;
        if (AsciiString.indexOf(value, ';', 0) >= 0
                && WIDE_CHARSET.matcher(value).find()) {
            violation = HttpViolation.ofUnsupportedMediaType("the charset of the body must be UTF-8");
        }
    }

    private void readContentEncoding(CharSequence value) {
        if (!isEmptyOrEqual(value, HttpHeaderValues.IDENTITY)) {
            violation = HttpViolation.ofUnsupportedMediaType(
                    "Content-Encoding is not supported; send the body uncompressed");
        }
    }

    private void readTransferEncoding(CharSequence value) {
        if (!isEmptyOrEqual(value, HttpHeaderValues.CHUNKED)) {
            violation = HttpViolation.ofMalformedRequest("Transfer-Encoding supports only chunked");
        }
    }

    private static boolean isEmptyOrEqual(CharSequence value, AsciiString expected) {
        return value.isEmpty() || expected.contentEqualsIgnoreCase(value);
    }
}
