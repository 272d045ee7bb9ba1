package io.sagaledger.simulator;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.engine.runtime.ApprovalBatch;
import io.sagaledger.gateway.Backend;
import io.sagaledger.gateway.iso.MessageOptions;
import io.sagaledger.gateway.iso.TransactionTranslator;
import io.sagaledger.gateway.json.Fields;
import io.sagaledger.gateway.operation.Operation;
import io.sagaledger.gateway.operation.SettingsCache;
import io.sagaledger.iso20022.IncomingMessage;
import io.sagaledger.iso20022.InvalidMessageException;
import io.sagaledger.iso20022.InvalidTransaction;
import io.sagaledger.iso20022.PaymentStatus;
import io.sagaledger.iso20022.StatusReport;
import io.sagaledger.iso20022.Transaction;
import io.sagaledger.iso20022.read.MessageReader;
import io.sagaledger.model.AliasHasher;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.View;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.cluster.FinalizeFeatureLevel;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.FeatureLevelConfig;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.cluster.ApprovalEndpoint;
import io.sagaledger.simulator.cluster.ClusterConfig;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A simulated cluster with the gateway's ISO 20022 translator, in which the bank north pays the bank south. */
final class IsoScenario {
    static final String NORTH_BIC = "NORTDEFFXXX";
    static final String SOUTH_BIC = "SOUTDEFFXXX";
    static final AliasHasher ALIAS_HASHER = new AliasHasher(1);
    private static final int MAX_ATTEMPT_COUNT = 10;

    final Scenario scenario;
    final Principal north;
    final Principal south;

    /** The node that gets the messages and the operator's requests. */
    String node = "s1n1";

    /** Runs or postpones the submission of each request of a gateway. */
    BiConsumer<Request, Runnable> submitter = (_, submission) -> submission.run();

    private final SettingsCache settings;
    private int messageCount;
    private int activeLevel;

    IsoScenario(long seed, int featureLevel) {
        this(seed, featureLevel, ClusterConfig.DEFAULT);
    }

    IsoScenario(long seed, int featureLevel, ClusterConfig config) {
        scenario = new Scenario(seed, config, new FeatureLevelConfig(1, FeatureLevel.LATEST, featureLevel));
        activeLevel = featureLevel;
        scenario.cluster.getApprovalEndpoint().setPolicy(_ -> ApprovalBatch.Verdict.PENDING);
        settings = new SettingsCache((Backend) Proxy.newProxyInstance(
                Backend.class.getClassLoader(),
                new Class<?>[] {Backend.class},
                (_, method, _) -> method.getReturnType() == Settings.class ? Settings.EMPTY : activeLevel));
        north = createBank("north", NORTH_BIC);
        south = createBank("south", SOUTH_BIC);
    }

    private Principal createBank(String name, String bic) {
        executeRequest(new PutParticipant(name, Patch.ofAbsent(), "secret")
                .withDelivery(new Delivery.Change(null, null, null, null, null, Patch.of(bic))));
        executeRequest(new CreateToken(name, name + "-hash"));
        settings.recordSettings(((Response.CurrentSettings) executeRequest(new GetSettings(true, 0))).settings());
        return settings.findPrincipal(name + "-hash");
    }

    /** Makes each payment to south wait for a pacs.002. */
    void requireVerdicts() {
        executeRequest(new PutParticipant(
                "south", Patch.ofAbsent(), Patch.ofAbsent(), "secret", Patch.of(ApprovalEndpoint.URL)));
    }

    void finalizeUpgrade() {
        executeRequest(new FinalizeFeatureLevel(FeatureLevel.LATEST));
        scenario.runFor(2 * SECOND);
        activeLevel = FeatureLevel.LATEST;
    }

    void skipTime(Duration duration) {
        scenario.cluster.getScheduler().skipWallTime(duration.toMillis());
        scenario.runFor(5 * SECOND);
    }

    Instant getTime() {
        return Instant.ofEpochMilli(scenario.cluster.getScheduler().getWallMillis());
    }

    /** Returns a writer of one message with a new id and the present time. */
    IsoDocuments createMessage() {
        return new IsoDocuments("M" + ++messageCount, getTime().toString());
    }

    Response executeRequest(Request request) {
        return scenario.executeRequest(node, request);
    }

    long getBalanceChange(long account) {
        return scenario.getBalance(node, account) - Scenario.OPENING_BALANCE;
    }

    Response.Transfer getTransfer(String id) {
        return (Response.Transfer) executeRequest(new GetTransfer(TransferId.parse(id), true));
    }

    /** Returns the id of a new payment, which has ended or waits for its verdict. */
    String sendPayment(String txId, String uetr, long payer, long payee, long amount) {
        StatusReport report = sendMessage(north, createMessage().writePayment(txId, uetr, payer, payee, amount));
        assertThat(report.status()).as("%s", report).isNotEqualTo(PaymentStatus.REJECTED);
        scenario.runFor(SECOND);
        return report.payment().clearingReference();
    }

    /** Like {@link #sendTransactions}, for a message with one transaction. */
    StatusReport sendMessage(Principal sender, String document) {
        List<StatusReport> reports = sendTransactions(sender, document);
        assertThat(reports).hasSize(1);
        return reports.getFirst();
    }

    /** Repeats {@code document} after temporary errors, as a bank does. */
    List<StatusReport> sendTransactions(Principal sender, String document) {
        for (int attempt = 1; ; attempt++) {
            List<StatusReport> reports = awaitReports(startMessage(node, sender, document));
            if (attempt == MAX_ATTEMPT_COUNT || reports.stream().noneMatch(IsoScenario::isTemporaryError)) {
                return reports;
            }
            scenario.runFor(SECOND);
        }
    }

    static boolean isTemporaryError(StatusReport report) {
        return report.status() == PaymentStatus.PENDING && report.reason() != null;
    }

    List<StatusReport> awaitReports(StatusReport[] reports) {
        scenario.runUntil(() -> Arrays.stream(reports).allMatch(Objects::nonNull), 90 * SECOND);
        return List.of(reports);
    }

    /** Starts all transactions of {@code document} at {@code gateway}. Each fills its element of the result when it ends. */
    StatusReport[] startMessage(String gateway, Principal sender, String document) {
        IncomingMessage message = readMessage(document);
        var translator = new TransactionTranslator(
                settings,
                settings.getNewest().participantsById().get(sender.participantId()),
                message,
                new MessageOptions(false, CreateTransfer.DEFAULT_TIMEOUT_MILLIS, CreateTransfer.NO_DEADLINE),
                getTime(),
                this::createFields);
        StatusReport[] reports = new StatusReport[message.transactions().size()];
        for (int position = 0; position < reports.length; position++) {
            int index = position;
            Transaction transaction = message.transactions().get(index);
            if (transaction instanceof InvalidTransaction invalid) {
                reports[index] = translator.reportFault(invalid);
                continue;
            }
            var call = new GatewayCall(gateway, sender, view -> {
                assertThat(reports[index]).as("an earlier end of the call").isNull();
                reports[index] = view instanceof Response.Transfer transfer
                        ? translator.reportTransfer(transaction, transfer)
                        : translator.reportProblem(transaction, (Response.Problem) view);
            });
            Fields fields = createFields();
            Operation operation = translator.translateDirectly(transaction, fields);
            SubmitVerdict verdict = translator.findDirectVerdict(transaction);
            if (verdict != null) {
                call.submitRequest(sender, verdict, response -> verdict.continueCall(response, call));
            } else if (operation != null) {
                operation.route().handler().executeRoute(fields, call);
            } else {
                translator.executeTransaction(index, call);
            }
        }
        return reports;
    }

    private Fields createFields() {
        return new Fields(scenario.cluster.getTopology().sharding().shardCount(), ALIAS_HASHER);
    }

    private static IncomingMessage readMessage(String document) {
        try {
            return new MessageReader().readMessage(document.getBytes(StandardCharsets.UTF_8));
        } catch (InvalidMessageException exception) {
            throw new AssertionError(document, exception);
        }
    }

    private final class GatewayCall implements RouteCall {
        private final String gateway;
        private final Principal sender;
        private final Consumer<View> receiver;

        GatewayCall(String gateway, Principal sender, Consumer<View> receiver) {
            this.gateway = gateway;
            this.sender = sender;
            this.receiver = receiver;
        }

        @Override
        public Principal getPrincipal() {
            return sender;
        }

        @Override
        public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
            submitter.accept(
                    request, () -> scenario.getNode(gateway).findProcess().submitRequest(principal, request, callback));
        }

        @Override
        public void submitRequest(Request request) {
            submitRequest(sender, request, this::sendView);
        }

        @Override
        public void sendView(View view) {
            receiver.accept(view);
        }
    }
}
