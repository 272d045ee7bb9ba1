package io.sagaledger.model.api;

import io.sagaledger.replica.machine.RequestRow;
import java.util.function.Function;

/** The handler of a route that submits one {@link RowOperation}. */
public interface RowHandler extends ApiRoute.Handler {
    /** Validates {@code fields}, and puts the body of the request in {@code target}. The result may be a view of that. */
    RowOperation parseRow(RequestFields fields, RequestRow target);

    /** Returns false if {@code fields} select a variant of the route that needs {@link #executeRoute}. */
    default boolean isRow(RequestFields fields) {
        return true;
    }

    /** Returns the handler of a request that is small enough to be parsed as an object. */
    static RowHandler copyParsed(Function<RequestFields, RowOperation> parser) {
        return (fields, target) -> {
            RowOperation request = parser.apply(fields);
            request.copyTo(target);
            return request;
        };
    }

    @Override
    default void executeRoute(RequestFields fields, RouteCall call) {
        RowOperation request = parseRow(fields, new RequestRow());
        call.submitRequest(call.getPrincipal(), request, response -> request.continueCall(response, call));
    }
}
