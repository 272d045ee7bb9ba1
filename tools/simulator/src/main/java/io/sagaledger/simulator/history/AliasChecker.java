package io.sagaledger.simulator.history;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.alias.GetAlias;
import io.sagaledger.model.operation.alias.UpdateAlias;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.simulator.runtime.Invariant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each payment and each confirmed lookup used an account that its alias named while it ran. The changes of one alias must be
 * sequential and have keys.
 */
final class AliasChecker {
    /** {@code account} is 0 for a deletion. */
    private record Change(long account, long startTime, long acknowledgementTime) {}

    private final List<Operation> operations;
    private final WriteIndex writes;
    private final Map<AliasHash, Map<String, Change>> changesByAlias = new HashMap<>();

    AliasChecker(List<Operation> operations, WriteIndex writes) {
        this.operations = operations;
        this.writes = writes;
        for (Operation operation : operations) {
            if (operation.getRequest() instanceof FencedWrite fenced
                    && fenced.write() instanceof Request.ForAlias write
                    && operation.mayHaveEffect()) {
                changesByAlias
                        .computeIfAbsent(write.alias(), _ -> new LinkedHashMap<>())
                        .merge(
                                Objects.requireNonNull(fenced.key()),
                                new Change(getAccount(write), operation.getStartTime(), operation.getEffectDeadline()),
                                (first, retry) -> new Change(
                                        first.account(),
                                        first.startTime(),
                                        Math.min(first.acknowledgementTime(), retry.acknowledgementTime())));
            }
        }
    }

    private static long getAccount(Request.ForAlias write) {
        return switch (write) {
            case CreateAlias creation -> creation.account();
            case UpdateAlias update -> update.account();
            default -> 0;
        };
    }

    void checkAliases(FinalLedger ledger) {
        for (Response.Transfer transfer : ledger.getTransfers()) {
            checkParty(transfer, transfer.attributes().aliases().payer(), transfer.payer());
            checkParty(transfer, transfer.attributes().aliases().payee(), transfer.payee());
        }
        for (Operation read : operations) {
            if (read.getRequest() instanceof GetAlias lookup && lookup.confirmed() && read.hasResult()) {
                long account = read.getResponse() instanceof Response.Alias alias ? alias.account() : 0;
                checkAccount(read, lookup.alias(), account, read.getStartTime(), read.getEndTime());
            }
        }
        Map<String, Operation> originalsByKey = new HashMap<>();
        operations.stream()
                .filter(Operation::hasResult)
                .sorted(Comparator.comparingLong(Operation::getEndTime))
                .forEach(operation -> {
                    if (operation.getRequest() instanceof CreateTransfer request
                            && request.attributes().aliases().payer() != null) {
                        checkPaymentByPayerAlias(operation, request, originalsByKey);
                    }
                });
    }

    /** Other checkers do not relate the attempts of such a payment, because they can reach different accounts. */
    private void checkPaymentByPayerAlias(
            Operation attempt, CreateTransfer request, Map<String, Operation> originalsByKey) {
        Operation original = originalsByKey.get(request.key());
        if (attempt.getResponse() instanceof Response.Transfer transfer) {
            originalsByKey.putIfAbsent(request.key(), attempt);
            Invariant.P15_ALIASES.checkCondition(
                    transfer.reason() != Reason.DUPLICATE_TRANSACTION
                            && (original == null || transfer.equals(original.getResponse())),
                    "%s is not the result of its original %s",
                    attempt,
                    original);
        } else {
            Invariant.P15_ALIASES.checkCondition(
                    original == null || original.getEndTime() > attempt.getStartTime(),
                    "%s misses its original %s",
                    attempt,
                    original);
            checkAccount(
                    attempt,
                    Objects.requireNonNull(request.attributes().aliases().payer()),
                    0,
                    attempt.getStartTime(),
                    attempt.getEndTime());
        }
    }

    private void checkParty(Response.Transfer transfer, @Nullable AliasHash alias, long account) {
        if (alias != null) {
            checkAccount(transfer, alias, account, writes.getStartTime(transfer), writes.getCreationDeadline(transfer));
        }
    }

    private void checkAccount(Object subject, AliasHash alias, long account, long startTime, long endTime) {
        Set<Long> possibleAccounts = new TreeSet<>(Set.of(0L));
        for (Change change : changesByAlias.getOrDefault(alias, Map.of()).values()) {
            if (change.acknowledgementTime() < startTime) {
                possibleAccounts.clear();
            }
            if (change.startTime() < endTime) {
                possibleAccounts.add(change.account());
            }
        }
        Invariant.P15_ALIASES.checkCondition(
                possibleAccounts.contains(account),
                "%s has account=%s, expected one of %s",
                subject,
                account,
                possibleAccounts);
    }
}
