package io.sagaledger.engine.replay;

import static io.sagaledger.engine.replay.RandomCommands.PARTICIPANTS;
import static io.sagaledger.engine.replay.RecordedCluster.SHARDING;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.AliasType;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.IsoData;
import io.sagaledger.model.Metadata;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.Patch;
import io.sagaledger.model.ResolvedAliases;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransactionIdState;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.alias.DeleteAlias;
import io.sagaledger.model.operation.alias.ResolveAlias;
import io.sagaledger.model.operation.alias.UpdateAlias;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.model.operation.settings.PutAvailability;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transaction.ResolveClaim;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.model.operation.transfer.GetRefundTotal;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.window.CloseWindow;
import io.sagaledger.replica.machine.Principal;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;

/** Submits the random writes of level 5: aliases, transaction ids, ISO 20022 data, recalls, caps and windows. */
final class SchemeCommands {
    private static final int ALIAS_COUNT = 12;

    private final RecordedCluster cluster;
    private final RandomCommands commands;
    private final Random random;
    private int windowToClose = 1;

    SchemeCommands(RecordedCluster cluster, RandomCommands commands, Random random) {
        this.cluster = cluster;
        this.commands = commands;
        this.random = random;
    }

    void submitRandomCommand() {
        int choice = random.nextInt(100);
        if (choice < 35) {
            createPayment();
        } else if (choice < 43) {
            resolveClaim();
        } else if (choice < 55) {
            changeAlias();
        } else if (choice < 67) {
            createRecall();
        } else if (choice < 79) {
            decideRecall();
        } else if (choice < 85) {
            createReturn();
        } else if (choice < 86) {
            payLostAccount();
        } else if (choice < 89) {
            cluster.submitWrite(Principal.OPERATOR, new CloseWindow(windowToClose));
            windowToClose += random.nextInt(2);
        } else {
            changeParticipant(PARTICIPANTS.get(random.nextInt(PARTICIPANTS.size())));
        }
    }

    /** Sends the first claim beside the payment, before or after it, as the admitting replica does. */
    private void createPayment() {
        long payer = commands.selectAccount();
        long payee = commands.selectAccount();
        AliasHash alias = random.nextInt(3) == 0 ? selectAlias() : null;
        if (payer == payee) {
            return;
        }
        TransferAttributes attributes = TransferAttributes.NONE
                .withTransactionIdState(TransactionIdState.PRESENT)
                .withAliases(PartyAliases.of(null, alias))
                .withIso(random.nextBoolean() ? null : new IsoData("msg-" + cluster.requestCount, 8, null, new UUID(random.nextLong(), random.nextLong()),
                        null, null, null, random.nextBoolean(), new byte[] {1, 2, 3}));
        CreateTransfer payment = new CreateTransfer(payer, "tx-" + cluster.requestCount, alias == null ? payee : 0, commands.generateAmount(payer),
                        500 + random.nextInt(10_000), null, false, random.nextBoolean())
                .withOptions(null, attributes);
        if (random.nextInt(4) == 0) {
            payment = payment.withDeadline(cluster.timeMillis + random.nextInt(1_500));
        }
        if (alias != null) {
            Response resolved = cluster.executeRead(new ResolveAlias(alias, true, false));
            payment = payment.withResolvedAliases(new ResolvedAliases(Response.AliasAttestation.NONE,
                    resolved instanceof Response.AliasAttestation attestation ? attestation : Response.AliasAttestation.NONE));
        }
        if (random.nextInt(6) == 0) {
            payment = payment.withClaimChecked(random.nextBoolean());
        }
        Principal principal = commands.selectPrincipal(payer);
        cluster.submitWrite(principal, payment);
        if (!principal.isOperator() && random.nextInt(5) > 0) {
            cluster.submitWrite(principal, new ClaimTransaction(principal.participantId(), payment.packedKey(), payer,
                    ClaimTransaction.NOT_STARTED, ClaimTransaction.NO_VERSION, payment.deadlineMillis()));
        }
    }

    /** Uses the attestation of an account whose creation a recovery has lost, so its shard returns the credit. */
    private void payLostAccount() {
        long lostAccount = 700 + random.nextInt(10);
        cluster.accounts.values().stream()
                .filter(account -> SHARDING.getShard(account.id()) == SHARDING.getShard(lostAccount) && account.currency().equals("EUR"))
                .findFirst()
                .map(account -> cluster.executeRead(new FindPayee(account.id())))
                .ifPresent(attestation -> cluster.submitWrite(Principal.OPERATOR,
                        new CreateTransfer(commands.selectAccount(), commands.createKey(), lostAccount, 7, 10_000, null, false, false)
                                .withAttestation((Response.Attestation) attestation)));
    }

    private void resolveClaim() {
        commands.selectTransfer(transfer -> !transfer.state().isTerminal() && transfer.attributes().isUnclaimed()).ifPresent(transfer -> {
            Principal principal = commands.selectPrincipal(transfer.payer());
            cluster.submitWrite(principal, new ClaimTransaction(transfer.payerParticipantId(), PackedKey.of(transfer.getTransactionId()), transfer.payer(),
                    transfer.getStartMillis(), random.nextInt(2), CreateTransfer.NO_DEADLINE));
            cluster.submitWrite(principal, new ResolveClaim(transfer.id(), ResolveClaim.Outcome.values()[random.nextInt(3)], -1));
        });
    }

    private AliasHash selectAlias() {
        int index = random.nextInt(ALIAS_COUNT);
        return AliasHash.of(AliasType.values()[index % 3], index * 0x9e3779b97f4a7c15L, (index + 1) * 0xbf58476d1ce4e5b9L);
    }

    private void changeAlias() {
        Response.Account account = cluster.accounts.get(commands.selectAccount());
        if (account != null) {
            AliasHash alias = selectAlias();
            commands.submitFenced(random.nextBoolean() ? Principal.OPERATOR : commands.selectPrincipal(account.id()), switch (random.nextInt(6)) {
                case 0 -> new DeleteAlias(alias);
                case 1, 2 -> new UpdateAlias(alias, account.id(), account.participantId());
                default -> new CreateAlias(alias, account.id(), account.participantId());
            });
        }
    }

    private Optional<Response.Transfer> selectOriginal() {
        return commands.selectTransfer(transfer -> transfer.state() == TransferState.COMPLETED && transfer.kind() == TransferKind.TRANSFER
                && transfer.id().sequence() % 4 == 0);
    }

    private void createRecall() {
        selectOriginal().ifPresent(original -> {
            long finishedAtMillis = original.steps().getLast().timeMillis();
            if (cluster.executeRead(new GetRefundTotal(original.payee(), original.id(), finishedAtMillis, 0, true)) instanceof Response.RefundTotal total) {
                cluster.submitWrite(commands.selectPrincipal(original.payer()), new CreateRecall(original.payee(), commands.createKey(), original.payer(),
                        original.payerParticipantId(), original.id(), original.capturedAmount(), finishedAtMillis, total, 500 + random.nextInt(20_000), null,
                        TransferAttributes.ofRefund(Metadata.EMPTY, "FRAD").withIso(IsoData.ofReturn(original, null))));
            }
        });
    }

    private void decideRecall() {
        commands.selectTransfer(transfer -> transfer.kind() == TransferKind.RECALL && !transfer.state().isTerminal()).ifPresent(recall -> {
            String returnKey = random.nextBoolean() ? "return-" + cluster.requestCount : null;
            cluster.submitWrite(commands.selectPrincipal(recall.payer()), random.nextInt(3) == 0
                    ? new RejectHold(recall.id(), "CUST", returnKey)
                    : new AcceptHold(recall.id(), random.nextInt(2) * (1 + random.nextLong(recall.amount() + 1)), returnKey));
        });
    }

    private void createReturn() {
        selectOriginal().ifPresent(original -> {
            String key = "return-" + cluster.requestCount;
            cluster.submitWrite(commands.selectPrincipal(original.payee()),
                    new CreateRefund(original.payee(), key, original.payer(), 1 + random.nextLong(original.capturedAmount()),
                            original.id(), original.capturedAmount(), original.steps().getLast().timeMillis())
                            .withDetails("return", TransferAttributes.ofRefund(Metadata.EMPTY, "AC04").withIso(IsoData.ofReturn(original, key))));
        });
    }

    private void changeParticipant(String name) {
        switch (random.nextInt(6)) {
            case 0 -> commands.submitFenced(Principal.OPERATOR, new PutAvailability(name, random.nextInt(4) > 0));
            case 1 -> cluster.submitWrite(Principal.OPERATOR, new PutParticipant(name, Patch.ofAbsent(), "unused").withDelivery(
                    new Delivery.Change(random.nextInt(3) == 0, null, null, 4, random.nextBoolean(), Patch.of("BANKDEF" + (char) ('A' + PARTICIPANTS.indexOf(name))))));
            case 2, 3 -> commands.submitFenced(Principal.OPERATOR, new PutCap(name, "EUR", random.nextInt(3) == 0 ? null : (long) random.nextInt(20_000)));
            default -> cluster.submitWrite(Principal.OPERATOR,
                    new BookSettlement(name, "settlement-" + random.nextInt(200), "EUR", 0, random.nextInt(12_000) - 4_000));
        }
    }
}
