package io.sagaledger.gateway.api;

import io.netty.buffer.ByteBuf;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.FieldParser;
import io.sagaledger.model.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a batch that is not lines of UTF-8 from its content before the first object on a line of its own. Of a JSON array
 * with one element per line, only the last line is a valid object, and it must not run alone.
 */
final class BatchFormatCheck {
    private long byteCount;
    private byte firstByte;
    private boolean inString;
    private boolean escaped;
    private int arrayDepth;
    private boolean lineHasObject;
    private boolean lineEndsWithObject;
    private boolean finished;
    private @Nullable ApiException violation;

    /** Examines the next part of the body without consuming it. */
    void checkContent(ByteBuf content) {
        if (!finished) {
            finished = content.forEachByte(this::checkByte) >= 0;
        }
    }

    /** Returns the error of the whole batch, as far as its content has arrived. */
    @Nullable
    ApiException getViolation() {
        return violation;
    }

    /** Returns whether the result depends on further bytes. */
    private boolean checkByte(byte value) {
        if (byteCount++ == 0) {
            firstByte = value;
        } else if (byteCount == 2 && FieldParser.startsWideEncoding(firstByte, value)) {
            violation = FieldParser.createEncodingViolation();
            return false;
        }
        if (value == '\n') {
            return endLine();
        }
        if (inString) {
            inString = escaped || value != '"';
            escaped = !escaped && value == '\\';
        } else if (value == '[' && !lineHasObject) {
            return refuseArray();
        } else if (value != ' ' && value != '\t' && value != '\r') {
            inString = value == '"';
            arrayDepth += value == '[' ? 1 : value == ']' ? -1 : 0;
            lineHasObject |= value == '{';
            lineEndsWithObject = lineHasObject && value == '}';
        }
        return true;
    }

    private boolean endLine() {
        if (arrayDepth > 0) {
            return refuseArray();
        }
        boolean isObject = lineEndsWithObject;
        inString = escaped = lineHasObject = lineEndsWithObject = false;
        arrayDepth = 0;
        return !isObject;
    }

    private boolean refuseArray() {
        violation = ApiException.of(
                ErrorCode.INVALID_REQUEST,
                "the batch is inside a JSON array, and none of it was executed; send one object per line, without brackets or commas between them");
        return false;
    }
}
