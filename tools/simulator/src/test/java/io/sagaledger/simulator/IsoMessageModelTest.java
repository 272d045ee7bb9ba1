package io.sagaledger.simulator;

import static io.sagaledger.simulator.IsoDocuments.formatElement;
import static io.sagaledger.simulator.IsoDocuments.formatTxId;
import static io.sagaledger.simulator.runtime.Nanos.MILLISECOND;
import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.iso20022.MessageType;
import io.sagaledger.iso20022.PaymentStatus;
import io.sagaledger.iso20022.StatusReport;
import io.sagaledger.model.AliasHash;
import io.sagaledger.model.AliasType;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.alias.UpdateAlias;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.runtime.Randoms;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends repeated, delayed and reordered copies of all six messages to all sites, on three days that reuse their ids. Aliases move, accounts
 * appear and balances change meanwhile. Each payment and each return has an amount of its own.
 */
class IsoMessageModelTest extends IsoTestBase {
    private static final int DAY_COUNT = 3;
    private static final int STEPS_PER_DAY = 160;
    private static final int ID_COUNT = 12;
    private static final String PAYER_IBAN = "DE02120300000000202051";
    private static final String PAYEE_IBAN = "AT026000000001349870";

    /** {@code payment} is the pacs.008 that the sender of a later message means. */
    private record Message(
            MessageType type,
            Principal sender,
            String document,
            long amount,
            Message payment,
            String txId,
            String uetr,
            List<StatusReport[]> attempts) {
        /** Omits temporary errors, and the {@code DT01} of an expired copy, which says nothing about earlier ones. */
        List<StatusReport> listResults() {
            return attempts.stream()
                    .map(reports -> reports[0])
                    .filter(report -> report != null && !IsoScenario.isTemporaryError(report))
                    .filter(report -> !formatStatus(report).equals("RJCT DT01"))
                    .toList();
        }

        String findTransferId(PaymentStatus status) {
            return listResults().stream()
                    .filter(report -> report.status() == status)
                    .map(report -> report.payment().clearingReference())
                    .findFirst()
                    .orElse(null);
        }
    }

    private final List<Message> messages = new ArrayList<>();
    private final List<Message> payments = new ArrayList<>();
    private final List<Message> todaysPayments = new ArrayList<>();
    private final List<Long> payers = new ArrayList<>();
    private final List<Long> payees = new ArrayList<>();
    private final Set<String> usedIds = new HashSet<>();
    private SplittableRandom random;
    private long nextAccount = 1_000;
    private long depositedAmount;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void givesAllCopiesOfAMessageOneOutcomeThatTheBalancesConfirm(long seed) {
        random = new SplittableRandom(seed);
        iso = new IsoScenario(seed, FeatureLevel.LATEST);
        boolean requiresVerdicts = seed % 2 == 0;
        if (requiresVerdicts) {
            iso.requireVerdicts();
        }
        createAccounts();
        executeUpdate(new CreateAlias(hashIban(PAYER_IBAN), payers.getFirst(), iso.north.participantId()));
        executeUpdate(new CreateAlias(hashIban(PAYEE_IBAN), payees.getFirst(), iso.south.participantId()));
        iso.submitter = (_, submission) -> iso.scenario
                .cluster
                .getScheduler()
                .scheduleTask(random.nextInt(8) == 0 ? random.nextLong(SECOND) : 0, submission);

        for (int day = 0; day < DAY_COUNT; day++) {
            int firstIndex = messages.size();
            for (int step = 0; step < STEPS_PER_DAY; step++) {
                runStep();
                iso.scenario.runFor(random.nextLong(400 * MILLISECOND));
            }
            awaitOutcomes(messages.subList(firstIndex, messages.size()));
            todaysPayments.clear();
            iso.skipTime(REUSE_DELAY);
        }

        messages.forEach(message -> checkMessage(message, requiresVerdicts));
        long paidAmount = sumSettledAmounts(MessageType.CREDIT_TRANSFER);
        long returnedAmount = sumSettledAmounts(MessageType.PAYMENT_RETURN);
        assertThat(returnedAmount).isPositive();
        assertThat(payers.stream().mapToLong(this::getBalance).sum())
                .isEqualTo(payers.size() * 1_000_000L - paidAmount + returnedAmount);
        assertThat(payees.stream().mapToLong(this::getBalance).sum())
                .isEqualTo(paidAmount - returnedAmount + depositedAmount);
    }

    private void runStep() {
        int choice = payments.isEmpty() ? 0 : random.nextInt(20);
        switch (choice) {
            case 0, 1 -> createPayment();
            case 2, 3 -> createVerdict();
            case 4 -> createFollowUp(MessageType.STATUS_REQUEST);
            case 5, 6, 7 -> createFollowUp(MessageType.PAYMENT_RETURN);
            case 8, 9 -> createFollowUp(MessageType.RECALL_REQUEST);
            case 10 -> createFollowUp(MessageType.RECALL_RESOLUTION);
            case 11 -> changeAccounts();
            case 12 -> changeBalance();
            case 13, 14, 15 -> sendCopy(Randoms.chooseElement(random, messages));
            default -> sendCopy(messages.get(Math.max(0, messages.size() - 1 - random.nextInt(6))));
        }
    }

    private void createAccounts() {
        payers.add(nextAccount);
        iso.executeRequest(new CreateAccount(nextAccount++, "EUR", "north", 1_000_000, Limits.NONE));
        payees.add(nextAccount);
        iso.executeRequest(new CreateAccount(nextAccount++, "EUR", "south", 0, Limits.NONE));
    }

    private void changeAccounts() {
        switch (random.nextInt(3)) {
            case 0 -> createAccounts();
            case 1 ->
                executeUpdate(new UpdateAlias(
                        hashIban(PAYER_IBAN), Randoms.chooseElement(random, payers), iso.north.participantId()));
            default ->
                executeUpdate(new UpdateAlias(
                        hashIban(PAYEE_IBAN), Randoms.chooseElement(random, payees), iso.south.participantId()));
        }
    }

    private void executeUpdate(Request.Fenceable update) {
        iso.executeRequest(new FencedWrite(update, iso.getTime().toEpochMilli() + FencedWrite.TIMEOUT_MILLIS, null));
    }

    private static AliasHash hashIban(String iban) {
        return IsoScenario.ALIAS_HASHER.hashAlias(AliasType.IBAN, iban);
    }

    /** Empties an account of south, or refills an empty one. */
    private void changeBalance() {
        long account = Randoms.chooseElement(random, payees);
        long balance = getBalance(account);
        String key = "key-" + random.nextLong();
        var transfer = (Response.Transfer)
                iso.executeRequest(balance == 0 ? new Deposit(account, key, 500) : new Withdraw(account, key, balance));
        if (transfer.state() == TransferState.COMPLETED) {
            depositedAmount += balance == 0 ? transfer.amount() : -transfer.amount();
        }
    }

    private long getBalance(long account) {
        return iso.scenario.getBalance(iso.node, account);
    }

    private void createPayment() {
        String txId = "T" + random.nextInt(ID_COUNT);
        String uetr = new UUID(0x4000, Long.MIN_VALUE + messages.size()).toString();
        long amount = 5_000L + messages.size();
        String document = iso.createMessage()
                .writePayment(
                        txId, uetr, chooseAccount(payers, PAYER_IBAN, 0), chooseAccount(payees, PAYEE_IBAN, 1), amount);
        var payment = new Message(
                MessageType.CREDIT_TRANSFER, iso.north, document, amount, null, txId, uetr, new ArrayList<>());
        payments.add(payment);
        todaysPayments.add(payment);
        addMessage(payment);
    }

    /** The account {@code nextAccount + offset} is the next one that its bank creates. */
    private Object chooseAccount(List<Long> accounts, String iban, int offset) {
        int choice = random.nextInt(10);
        if (choice < 4) {
            return iban;
        }
        return choice == 4 ? nextAccount + offset : Randoms.chooseElement(random, accounts);
    }

    /** South answers the latest payment that it has been asked about. */
    private void createVerdict() {
        for (Message payment : todaysPayments.reversed()) {
            if (payment.findTransferId(PaymentStatus.PENDING) != null && !hasVerdict(payment)) {
                String document = iso.createMessage()
                        .writeApproval(chooseReference(payment).replace("OrgnlClrSysRef", "ClrSysRef"));
                addMessage(new Message(
                        MessageType.STATUS_REPORT, iso.south, document, 0, payment, null, null, new ArrayList<>()));
                return;
            }
        }
    }

    private boolean hasVerdict(Message payment) {
        return messages.stream()
                .anyMatch(message -> message.type() == MessageType.STATUS_REPORT
                        && payment.uetr().equals(message.payment().uetr()));
    }

    private void createFollowUp(MessageType type) {
        Message payment = Randoms.chooseElement(
                random, random.nextInt(4) == 0 || todaysPayments.isEmpty() ? payments : todaysPayments);
        String reference = chooseReference(payment);
        String id = "I" + random.nextInt(3 * ID_COUNT);
        // With the same id and reference, a message would be a copy of an earlier one.
        id = usedIds.add(type + id + payment.txId()) ? id : "N" + messages.size();
        long amount = type == MessageType.PAYMENT_RETURN ? messages.size() + 1 : 0;
        IsoDocuments writer = iso.createMessage();
        String document = switch (type) {
            case PAYMENT_RETURN -> writer.writeReturn(random.nextInt(4) == 0 ? null : id, reference, amount);
            case RECALL_REQUEST -> writer.writeRecall(id, reference);
            case RECALL_RESOLUTION -> writer.writeRecallRejection(id, reference);
            default -> writer.writeStatusRequest(reference.replace("OrgnlClrSysRef", "ClrSysRef"));
        };
        Principal sender =
                type == MessageType.RECALL_REQUEST || type == MessageType.STATUS_REQUEST ? iso.north : iso.south;
        addMessage(new Message(type, sender, document, amount, payment, null, null, new ArrayList<>()));
    }

    private String chooseReference(Message payment) {
        String id = payment.listResults().stream()
                .map(report -> report.payment().clearingReference())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        return switch (random.nextInt(id == null ? 2 : 3)) {
            case 0 -> formatTxId(payment.txId());
            case 1 -> formatTxId(payment.txId()) + formatElement("OrgnlUETR", payment.uetr());
            default -> formatId(id);
        };
    }

    /** The first copy of some messages is delayed until a later step chooses it. */
    private void addMessage(Message message) {
        messages.add(message);
        if (random.nextInt(6) != 0) {
            sendCopy(message);
        }
    }

    private void sendCopy(Message message) {
        message.attempts()
                .add(iso.startMessage("s%dn1".formatted(1 + random.nextInt(5)), message.sender(), message.document()));
    }

    /** Sends one more copy of each message when all payments have ended, and repeats it after a temporary error. */
    private void awaitOutcomes(List<Message> todaysMessages) {
        List<Message> pending = todaysMessages;
        for (int round = 0; !pending.isEmpty(); round++) {
            assertThat(round).as("the round with pending messages %s", pending).isLessThan(20);
            pending.forEach(this::sendCopy);
            messages.forEach(message -> message.attempts().forEach(iso::awaitReports));
            iso.scenario.runFor(12 * SECOND);
            pending = pending.stream()
                    .filter(message -> message.attempts().getLast()[0].status() == PaymentStatus.PENDING)
                    .toList();
        }
    }

    private void checkMessage(Message message, boolean requiresVerdicts) {
        List<StatusReport> results = message.listResults();
        if (message.type() == MessageType.STATUS_REQUEST || message.type() == MessageType.STATUS_REPORT) {
            results.stream()
                    .filter(report -> report.status() == PaymentStatus.SETTLED)
                    .forEach(report -> checkReference(message, report.payment().clearingReference()));
            return;
        }
        assertThat(results.stream()
                        .map(report -> Objects.toString(report.payment().clearingReference()))
                        .distinct())
                .as("the transfers of %s: %s", message.document(), results)
                .hasSizeLessThanOrEqualTo(1);
        // An open recall has the status ACCP, and later that of its outcome.
        assertThat(results.stream()
                        .map(StatusReport::status)
                        .filter(status -> status == PaymentStatus.SETTLED || status == PaymentStatus.REJECTED)
                        .distinct())
                .as("the statuses of %s: %s", message.document(), results)
                .hasSizeLessThanOrEqualTo(1);
        String settledId = message.findTransferId(PaymentStatus.SETTLED);
        if (settledId == null) {
            return;
        }
        Response.Transfer transfer = iso.getTransfer(settledId);
        assertThat(transfer.state()).isEqualTo(TransferState.COMPLETED);
        if (message.amount() != 0) {
            assertThat(transfer.capturedAmount()).as(message.document()).isEqualTo(message.amount());
        }
        if (message.payment() != null) {
            checkReference(message, transfer.refundOf().toApiString());
        } else if (requiresVerdicts) {
            assertThat(hasVerdict(message))
                    .as("a verdict on %s", message.document())
                    .isTrue();
        }
    }

    /** A {@code TxId} alone also fits another payment if the intended one was rejected or is delayed, and in a status request if it is older. */
    private void checkReference(Message message, String paymentId) {
        Response.Transfer payment = iso.getTransfer(paymentId);
        assertThat(payment.state()).isEqualTo(TransferState.COMPLETED);
        assertThat(payment.getTransactionId()).isEqualTo(message.payment().txId());
        if (message.document().contains("UETR") || message.document().contains("ClrSysRef")) {
            assertThat(payment.amount())
                    .as(message.document())
                    .isEqualTo(message.payment().amount());
        }
    }

    private long sumSettledAmounts(MessageType type) {
        return messages.stream()
                .filter(message -> message.type() == type && message.findTransferId(PaymentStatus.SETTLED) != null)
                .mapToLong(Message::amount)
                .sum();
    }
}
