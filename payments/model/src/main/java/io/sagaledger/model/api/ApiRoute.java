package io.sagaledger.model.api;

import io.sagaledger.model.Request;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The public form of an operation. A parameter is in the path if the pattern names it, in the {@code Idempotency-Key} header if it is
 * the key of a write, and otherwise in the query. A batch line holds parameters and body fields in one object.
 *
 * @param batchName the {@code op} of a batch line, or null if a batch cannot contain the operation
 * @param methodAndPath such as {@code GET /v1/accounts/{id}}
 */
public record ApiRoute(
        @Nullable String batchName,
        String methodAndPath,
        FieldSet parameterFields,
        FieldSet bodyFields,
        ResultShape resultShape,
        Handler handler) {
    /** Validates the fields, which it does not retain, and then submits requests. It refuses by an exception from {@code fields}. */
    @FunctionalInterface
    public interface Handler {
        void executeRoute(RequestFields fields, RouteCall call);
    }

    /** Returns a handler that answers with the response to one request. */
    public static Handler submitParsed(Function<RequestFields, Request> parser) {
        return (fields, call) -> call.submitRequest(parser.apply(fields));
    }

    public String getMethod() {
        return methodAndPath.substring(0, methodAndPath.indexOf(' '));
    }

    public String getPathPattern() {
        return methodAndPath.substring(methodAndPath.indexOf(' ') + 1);
    }
}
