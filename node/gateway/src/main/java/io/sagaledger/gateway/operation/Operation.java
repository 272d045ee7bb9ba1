package io.sagaledger.gateway.operation;

import io.sagaledger.gateway.Access;
import io.sagaledger.gateway.json.ApiException;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.json.NameIndex;
import io.sagaledger.model.Request;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.Operations;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.replica.machine.WorkClass;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One route of an operation in {@link Operations}. */
public record Operation(OperationSpec<?> spec, ApiRoute route, FieldSet batchLineFields) {
    /** The only batch operation without a request to a shard. */
    public static final String ACKNOWLEDGE_MESSAGES = "acknowledge_messages";

    public static final List<Operation> ALL = Operations.ALL.stream()
            .flatMap(spec -> spec.routes().stream().map(route -> new Operation(spec, route)))
            .toList();

    private static final Operation[] BATCH_OPERATIONS = ALL.stream()
            .filter(operation -> operation.route.batchName() != null)
            .toArray(Operation[]::new);

    /** The names of {@link #BATCH_OPERATIONS}, followed by {@link #ACKNOWLEDGE_MESSAGES}. */
    private static final List<String> BATCH_NAMES = Stream.concat(
                    Stream.of(BATCH_OPERATIONS).map(operation -> Objects.requireNonNull(operation.route.batchName())),
                    Stream.of(ACKNOWLEDGE_MESSAGES))
            .toList();

    private static final NameIndex BATCH_NAME_INDEX = new NameIndex(BATCH_NAMES);

    private static final Operation FIND_TRANSFER =
            new Operation(FindTransfer.SPEC, FindTransfer.SPEC.routes().getFirst());

    public Operation(OperationSpec<?> spec, ApiRoute route) {
        this(spec, route, route.parameterFields().union(route.bodyFields()).with(Field.OP));
    }

    public static Operation getByBatchName(String name) {
        return getBatchOperation(BATCH_NAME_INDEX.findIndex(name));
    }

    private static Operation getBatchOperation(int index) {
        if (index == NameIndex.NOT_FOUND) {
            throw Fields.createViolation(Field.OP, "must be one of " + new TreeSet<>(BATCH_NAMES));
        }
        return BATCH_OPERATIONS[index];
    }

    /**
     * Returns the operation of a batch line, and checks that the line has no field of another operation. Returns null for
     * {@link #ACKNOWLEDGE_MESSAGES}.
     */
    public static @Nullable Operation resolveBatchLine(Fields fields) {
        int index = fields.findName(Field.OP, BATCH_NAME_INDEX);
        if (index == BATCH_OPERATIONS.length) {
            return null;
        }
        Operation operation = getBatchOperation(index);
        if (operation.hasType(GetTransfer.class) && !fields.hasValue(Field.ID)) {
            operation = FIND_TRANSFER;
        }
        fields.checkAllowed(operation.batchLineFields);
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
