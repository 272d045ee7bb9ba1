package io.sagaledger.checker.check;

import io.sagaledger.checker.history.AliasUse;
import io.sagaledger.checker.history.ApprovalCall;
import io.sagaledger.checker.history.BankPresence;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.CapMovement;
import io.sagaledger.checker.history.CapReading;
import io.sagaledger.checker.history.CreditRace;
import io.sagaledger.checker.history.Entry;
import io.sagaledger.checker.history.Event;
import io.sagaledger.checker.history.FaultInterval;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.RecallRound;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.RunFailure;
import io.sagaledger.checker.history.ScopedKey;
import io.sagaledger.checker.history.Setup;
import io.sagaledger.checker.history.SiteFault;
import io.sagaledger.checker.history.StreamDelivery;
import io.sagaledger.checker.history.TransactionUse;
import io.sagaledger.checker.history.Transfer;
import io.sagaledger.checker.history.WindowStatement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The events of a run, indexed for the checks. The final state is that of the first site that was read. */
final class History {
    private static final long COMPLETION_LIMIT_MICROS = 30 * Micros.PER_SECOND;

    final Setup setup;
    /** As the responses showed them. */
    final List<Call> recordedCalls;
    /** With the key and group of each transfer, also where a response hid them from its caller, and with a refunded amount of 0. */
    final List<Call> calls;

    final List<CreditRace> creditRaces;
    final List<ApprovalCall> approvalCalls;
    final List<StreamDelivery> streamDeliveries;
    final List<BankPresence> bankPresences;
    final List<FaultInterval> faults;
    final List<SiteFault> siteFaults;
    final List<RunFailure> failures;
    final List<CapMovement> capMovements;
    final List<CapReading> capReadings;
    final List<RecallRound> recallRounds;
    final List<AliasUse> aliasUses;
    final List<TransactionUse> transactionUses;
    final List<WindowStatement> windowStatements;
    final Map<String, Transfer> finalTransfers = new LinkedHashMap<>();
    private final Map<Long, NavigableMap<Long, Entry>> finalEntries = new HashMap<>();
    private final Map<ScopedKey, List<Call>> attemptsByKey;
    private final Map<String, List<Call>> callsByTransferId;
    private final Map<String, OptionalLong> firstAttemptMicros = new HashMap<>();
    private final Map<Operation, List<Call>> successesByOperation;
    private final Map<String, Long> acknowledgedMicros = new HashMap<>();
    private final Map<String, Long> terminalMicros = new HashMap<>();

    History(List<Event> events) {
        setup = selectEvents(events, Setup.class)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the history has no Setup event"));
        recordedCalls = selectEvents(events, Call.class)
                .sorted(Comparator.comparingLong(Call::endMicros))
                .toList();
        calls = fillInHiddenKeys(recordedCalls);
        creditRaces = selectEvents(events, CreditRace.class).toList();
        streamDeliveries = selectEvents(events, StreamDelivery.class).toList();
        bankPresences = selectEvents(events, BankPresence.class).toList();
        approvalCalls = selectEvents(events, ApprovalCall.class).toList();
        faults = selectEvents(events, FaultInterval.class)
                .sorted(Comparator.comparingLong(FaultInterval::startMicros))
                .toList();
        siteFaults = selectEvents(events, SiteFault.class).toList();
        failures = selectEvents(events, RunFailure.class).toList();
        capMovements = selectEvents(events, CapMovement.class).toList();
        capReadings = selectEvents(events, CapReading.class).toList();
        recallRounds = selectEvents(events, RecallRound.class).toList();
        aliasUses = selectEvents(events, AliasUse.class).toList();
        transactionUses = selectEvents(events, TransactionUse.class).toList();
        windowStatements = selectEvents(events, WindowStatement.class).toList();
        attemptsByKey = calls.stream()
                .filter(call -> call.request().operation().isCreation())
                .flatMap(call -> call.request().listCreatedKeys().stream().map(key -> Map.entry(key, call)))
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
        callsByTransferId = calls.stream()
                .collect(Collectors.groupingBy(call -> call.request().transferId()));
        successesByOperation = calls.stream()
                .filter(Call::hasSucceeded)
                .collect(Collectors.groupingBy(call -> call.request().operation()));
        calls.stream().filter(Call::finalRead).forEach(this::addFinalState);
        forEachObservation((call, transfer) -> {
            acknowledgedMicros.putIfAbsent(transfer.id(), call.endMicros());
            if (transfer.hasTerminated()) {
                terminalMicros.putIfAbsent(transfer.id(), call.endMicros());
            }
        });
    }

    private static <T> Stream<T> selectEvents(List<Event> events, Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast);
    }

    private static List<Call> fillInHiddenKeys(List<Call> calls) {
        Map<String, Transfer> senderViewsById = new HashMap<>();
        calls.forEach(call -> call.result()
                .transfers()
                .forEach(transfer ->
                        senderViewsById.computeIfAbsent(transfer.id(), _ -> transfer.key() == null ? null : transfer)));
        List<Call> filled = new ArrayList<>();
        for (Call call : calls) {
            List<Transfer> transfers = call.result().transfers().stream()
                    .map(transfer -> {
                        Transfer sent = transfer.key() == null
                                ? senderViewsById.getOrDefault(transfer.id(), transfer)
                                : transfer;
                        return transfer.withSenderFields(sent.key(), sent.groupId(), sent.leg())
                                .withRefundedAmount(0L);
                    })
                    .toList();
            filled.add(call.withResult(call.result().withTransfers(transfers)));
        }
        return filled;
    }

    private void addFinalState(Call call) {
        call.result().transfers().forEach(transfer -> finalTransfers.putIfAbsent(transfer.id(), transfer));
        call.result()
                .entries()
                .forEach(entry -> getFinalEntries(call.request().account()).putIfAbsent(entry.sequence(), entry));
    }

    /** Returns the entries of {@code account} by sequence. */
    NavigableMap<Long, Entry> getFinalEntries(long account) {
        return finalEntries.computeIfAbsent(account, _ -> new TreeMap<>());
    }

    Map<String, List<Entry>> groupEntriesByTransfer(long account) {
        return getFinalEntries(account).values().stream()
                .filter(entry -> !entry.type().equals("opening"))
                .collect(Collectors.groupingBy(entry -> String.valueOf(entry.transferId())));
    }

    List<Call> listAttempts(ScopedKey key) {
        return attemptsByKey.getOrDefault(key, List.of());
    }

    /** Returns when the first request with the key of {@code transfer}, which is one of {@link #finalTransfers}, was sent. */
    OptionalLong findFirstAttemptMicros(Transfer transfer) {
        return firstAttemptMicros.computeIfAbsent(
                transfer.id(),
                _ -> listAttempts(transfer.toScopedKey()).stream()
                        .mapToLong(Call::startMicros)
                        .min());
    }

    /** Returns whether a request with the key of {@code transfer} was sent at or before {@code timeMicros}. */
    boolean wasAttemptedBy(Transfer transfer, long timeMicros) {
        OptionalLong attemptMicros = findFirstAttemptMicros(transfer);
        return attemptMicros.isPresent() && attemptMicros.getAsLong() <= timeMicros;
    }

    /** Returns when a response first showed the transfer, or {@link Long#MAX_VALUE}. */
    long findAcknowledgedMicros(String transferId) {
        return acknowledgedMicros.getOrDefault(transferId, Long.MAX_VALUE);
    }

    /** Returns when a response first showed the transfer's outcome, or {@link Long#MAX_VALUE}. */
    long findTerminalMicros(String transferId) {
        return terminalMicros.getOrDefault(transferId, Long.MAX_VALUE);
    }

    /** Returns the authorized requests of {@code operation} on {@code transfer} that may have been applied. */
    Stream<Request> streamDecisions(Transfer transfer, Operation operation) {
        return streamEffectiveCalls(transfer).map(Call::request).filter(request -> request.operation() == operation);
    }

    /** Returns when the first accept, reject or void that may have been applied was sent, or {@link Long#MAX_VALUE}. */
    long findFirstDecisionMicros(Transfer hold) {
        return streamEffectiveCalls(hold)
                .filter(call -> call.request().operation() == Operation.ACCEPT
                        || call.request().operation() == Operation.REJECT
                        || call.request().operation() == Operation.VOID)
                .mapToLong(Call::startMicros)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private Stream<Call> streamEffectiveCalls(Transfer transfer) {
        return callsByTransferId.getOrDefault(transfer.id(), List.of()).stream()
                .filter(call -> call.request().authorized() && call.mayHaveEffect());
    }

    /** Includes the calls of {@link #creditRaces}, whose accounts the other indexes omit. */
    Stream<Call> streamAllCalls() {
        return Stream.concat(calls.stream(), creditRaces.stream().flatMap(race -> race.calls().stream()));
    }

    List<Call> listSuccesses(Operation operation) {
        return successesByOperation.getOrDefault(operation, List.of());
    }

    List<Call> listFinalReads(String site, Operation operation) {
        return listSuccesses(operation).stream()
                .filter(call -> call.finalRead() && call.site().equals(site))
                .toList();
    }

    /** Visits each transfer of each response, in the order in which the responses arrived. */
    void forEachObservation(BiConsumer<Call, Transfer> visitor) {
        calls.forEach(call -> call.result().transfers().forEach(transfer -> visitor.accept(call, transfer)));
    }

    /** Returns when a majority has been up for 30 s without interruption after {@code startMicros}. */
    long computeCompletionLimit(long startMicros) {
        long limitMicros = startMicros + COMPLETION_LIMIT_MICROS;
        for (FaultInterval fault : faults) {
            if (!fault.majorityUp() && fault.startMicros() < limitMicros) {
                limitMicros = Math.max(limitMicros, fault.endMicros() + COMPLETION_LIMIT_MICROS);
            }
        }
        return limitMicros + setup.outageAllowanceSeconds() * Micros.PER_SECOND;
    }
}
