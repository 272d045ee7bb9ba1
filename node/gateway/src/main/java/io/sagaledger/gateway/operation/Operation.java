package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.Access;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.Operations;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** One route of an operation in {@link Operations}. */
public record Operation(OperationSpec<?> spec, ApiRoute route) {
    /** The only batch operation without a request to a shard. */
    public static final String ACKNOWLEDGE_MESSAGES = "acknowledge_messages";

    public static final List<Operation> ALL = Operations.ALL.stream()
            .flatMap(spec -> spec.routes().stream().map(route -> new Operation(spec, route)))
            .toList();

    private static final Map<String, Operation> BY_BATCH_NAME = ALL.stream()
            .filter(operation -> operation.route.batchName() != null)
            .collect(Collectors.toMap(operation -> operation.route.batchName(), operation -> operation));

    private static final Operation FIND_TRANSFER =
            new Operation(FindTransfer.SPEC, FindTransfer.SPEC.routes().getFirst());

    public static Operation getByBatchName(String name) {
        Operation operation = BY_BATCH_NAME.get(name);
        if (operation == null) {
            var names = new TreeSet<>(BY_BATCH_NAME.keySet());
            names.add(ACKNOWLEDGE_MESSAGES);
            throw Fields.createViolation(Field.OP, "must be one of " + names);
        }
        return operation;
    }

    /** Returns the operation of a batch line, and checks that the line has no field of another operation. */
    public static Operation resolveBatchLine(Fields fields) {
        Operation operation = getByBatchName(fields.getString(Field.OP));
        if (operation.hasType(GetTransfer.class) && !fields.hasValue(Field.ID)) {
            operation = FIND_TRANSFER;
        }
        fields.checkAllowed(Field.OP.getBit() | operation.route.parameterMask() | operation.route.bodyMask());
        return operation;
    }

    public boolean hasType(Class<? extends Request> type) {
        return spec.type() == type;
    }

    public boolean changesSettings() {
        return Request.SettingsWrite.class.isAssignableFrom(spec.type());
    }

    /** Returns whether the operation's writes carry a deadline. Its key, if it takes one, is optional. */
    public boolean isFenced() {
        return Request.Fenceable.class.isAssignableFrom(spec.type());
    }

    /** Returns the class under which a call is admitted. Only that of an account's update depends on {@code fields}, so no other call is parsed. */
    public WorkClass resolveWorkClass(Supplier<Fields> fields) {
        if (!hasType(UpdateAccount.class)) {
            return spec.workClass();
        }
        try {
            return UpdateAccount.parseFields(fields.get()).getWorkClass();
        } catch (ApiException _) {
            // An invalid update is charged like any other, and its execution reports the error.
            return spec.workClass();
        }
    }

    public Access getAccess() {
        return spec.authorization() == Authorization.OPERATOR ? Access.OPERATOR : Access.AUTHENTICATED;
    }
}
