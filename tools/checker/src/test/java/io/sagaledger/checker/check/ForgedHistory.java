package io.sagaledger.checker.check;

import io.sagaledger.checker.history.AccountGroup;
import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.Entry;
import io.sagaledger.checker.history.Event;
import io.sagaledger.checker.history.FaultInterval;
import io.sagaledger.checker.history.Micros;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Result;
import io.sagaledger.checker.history.Setup;
import io.sagaledger.checker.history.Transfer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A valid history of one completed transfer at two sites, which a test then falsifies. Times are in seconds. */
final class ForgedHistory {
    static final long PAYER = 2;
    static final long PAYEE = 3;
    static final long FINAL_SECOND = 100;
    static final Request REQUEST = Request.create(Operation.TRANSFER, PAYER)
            .withKey("key")
            .withField("payee", PAYEE)
            .withField("amount", 30);
    static final Transfer COMPLETED = createTransfer("t1", "completed", 10, "hold", "check", "credit", "settle");
    static final Transfer CREDITING = createTransfer("t1", "crediting", 10, "hold", "check");

    final List<Event> events = new ArrayList<>();

    ForgedHistory(Transfer transfer) {
        List<String> sites = List.of("s1", "s2");
        events.add(new Setup(
                1, sites, new AccountGroup("QMA", PAYER, 2, 100, 0, 0), new AccountGroup("QMB", 10, 0, 0, 0, 0), 0));
        addCall(REQUEST, "s1", 10, 200, wrapTransfer(transfer));
        Entry opening = new Entry(1, null, "opening", 100, 100, 0, formatTime(1));
        for (String site : sites) {
            addCall(Request.createLookup(REQUEST.toScopedKey()), site, FINAL_SECOND, 200, wrapTransfer(transfer));
            addFinalAccount(
                    site,
                    PAYER,
                    new Entry(3, "t1", "settle", 30, 70, 0, formatTime(10)),
                    new Entry(2, "t1", "hold", 30, 70, 30, formatTime(10)),
                    opening);
            addFinalAccount(site, PAYEE, new Entry(2, "t1", "credit", 30, 130, 0, formatTime(10)), opening);
        }
        for (long account : List.of(PAYER, PAYEE)) {
            addCall(
                    Request.create(Operation.LIST_EVENTS, account),
                    "s1",
                    90,
                    200,
                    wrapTransfer(account == PAYER ? transfer : transfer.withKey(null)));
        }
    }

    /** Creates a transfer whose last step is at {@code lastSecond} and whose other steps are at second 10. */
    static Transfer createTransfer(String id, String state, long lastSecond, String... stepNames) {
        List<Transfer.Step> steps = IntStream.range(0, stepNames.length)
                .mapToObj(index -> new Transfer.Step(
                        stepNames[index], "s3", 2, formatTime(index == stepNames.length - 1 ? lastSecond : 10)))
                .toList();
        return new Transfer(id, "transfer", "key", PAYER, PAYEE, 30, 0, state, 30, null, formatTime(20), null, steps);
    }

    /** Creates a transfer that is declined at second 5, when its payer has the opening balance. */
    static Transfer createDecline(String reason, long amount) {
        List<Transfer.Step> steps = List.of(new Transfer.Step("check", "s3", 2, formatTime(5)));
        return new Transfer(
                "t1",
                "transfer",
                "key",
                PAYER,
                PAYEE,
                amount,
                0,
                "compensated",
                0,
                reason,
                formatTime(20),
                null,
                steps);
    }

    static Result wrapTransfer(Transfer transfer) {
        return Result.ofTransfers(List.of(transfer), "");
    }

    private static String formatTime(long second) {
        return Instant.ofEpochSecond(second).toString();
    }

    void addCall(Request request, String site, long second, int status, Result result) {
        long startMicros = second * Micros.PER_SECOND;
        events.add(new Call(
                request, site, site + "n1", startMicros, startMicros + 1, status, result, second == FINAL_SECOND));
    }

    void addFinalAccount(String site, long account, Entry... entries) {
        Entry newest = entries[0];
        addCall(
                Request.create(Operation.LIST_ENTRIES, account),
                site,
                FINAL_SECOND,
                200,
                Result.ofEntries(List.of(entries), ""));
        addCall(
                Request.create(Operation.GET_ACCOUNT, account),
                site,
                FINAL_SECOND,
                200,
                Result.ofAccounts(List.of(new Result.Account(
                        account, "open", newest.balance(), newest.held(), newest.sequence(), null, null, null))));
    }

    void addFault(long startSecond, long endSecond, boolean majorityUp, String... minoritySites) {
        events.add(new FaultInterval(
                "fault",
                startSecond * Micros.PER_SECOND,
                endSecond * Micros.PER_SECOND,
                List.of(minoritySites),
                majorityUp));
    }

    void removeCalls(Operation operation, String site) {
        events.removeIf(event -> event instanceof Call call
                && call.request().operation() == operation
                && call.site().equals(site));
    }

    /** Returns a line per violation, such as "P1: message". */
    String formatViolations() {
        return HistoryChecker.checkEvents(events).stream()
                .flatMap(result -> result.messages().stream()
                        .map(message -> result.name().substring(0, result.name().indexOf(' ')) + ": " + message))
                .collect(Collectors.joining("\n"));
    }
}
