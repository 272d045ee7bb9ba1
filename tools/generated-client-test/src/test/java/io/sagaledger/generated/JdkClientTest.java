package io.sagaledger.generated;

import static org.assertj.core.api.Assertions.assertThat;

import generated.jdk.ApiClient;
import generated.jdk.api.AccountsApi;
import generated.jdk.api.NodeApi;
import generated.jdk.api.OperatorApi;
import generated.jdk.api.StreamsApi;
import generated.jdk.api.TransfersApi;
import generated.jdk.model.Account;
import generated.jdk.model.AmountRequest;
import generated.jdk.model.BatchLine;
import generated.jdk.model.BatchLineId;
import generated.jdk.model.BatchResult;
import generated.jdk.model.EntryPage;
import generated.jdk.model.NewAccount;
import generated.jdk.model.NewHold;
import generated.jdk.model.Problem;
import generated.jdk.model.Transfer;
import io.sagaledger.devcluster.ClusterFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client of the generator's library {@code native}. */
@Timeout(300)
class JdkClientTest {
    private static final long PAYER = 1;
    private static final long PAYEE = 2;

    private static ApiClient client;

    @BeforeAll
    static void createClient() throws Exception {
        ClusterFile cluster = SharedCluster.getClusterFile();
        client = new ApiClient();
        client.updateBaseUri(cluster.getNodes().getFirst().url().toString());
        client.setRequestInterceptor(
                request -> request.header("Authorization", "Bearer " + cluster.getOperatorToken()));
    }

    @Test
    void omitsOptionalBodiesAndReadsNullFields() throws Exception {
        var accounts = new AccountsApi(client);
        var transfers = new TransfersApi(client);
        accounts.createAccount(new NewAccount().id(PAYER).currency("EUR"));
        accounts.createAccount(new NewAccount().id(PAYEE).currency("EUR"));
        assertThat(accounts.createDeposit(PAYER, "deposit", new AmountRequest().amount(100L))
                        .getPayer())
                .isNull();
        Transfer hold = transfers.createHold(
                "hold", new NewHold().payer(PAYER).payee(PAYEE).amount(60L).timeoutMs(600_000L), null);

        Transfer accepted = transfers.acceptTransfer(hold.getId(), null);

        assertThat(accepted.getCapturedAmount()).isEqualTo(60);
        assertThat(accepted.getReason()).isNull();
        assertThat(accounts.listEntries(PAYEE, null, null, null, null, null).getEntries())
                .isNotEmpty();
        assertThat(new OperatorApi(client)
                        .putParticipant("jdk", null, null, null)
                        .getApprovalUrl())
                .isNull();
        assertThat(new NodeApi(client).getStatus().getSites()).hasSize(5);
    }

    @Test
    void parsesEachKindOfBatchResult() throws Exception {
        var id = new BatchLineId(3L);
        assertThat(executeLine(new BatchLine().op(BatchLine.OpEnum.GET_ACCOUNT).id(id), Problem.class)
                        .getCode())
                .isEqualTo(Problem.CodeEnum.ACCOUNT_NOT_FOUND);
        assertThat(executeLine(
                                new BatchLine()
                                        .op(BatchLine.OpEnum.CREATE_ACCOUNT)
                                        .id(id)
                                        .currency("EUR"),
                                Account.class)
                        .getId())
                .isEqualTo(3);
        assertThat(executeLine(
                                new BatchLine()
                                        .op(BatchLine.OpEnum.DEPOSIT)
                                        .id(id)
                                        .key("batch")
                                        .amount(5L),
                                Transfer.class)
                        .getState())
                .isEqualTo(Transfer.StateEnum.COMPLETED);
        assertThat(executeLine(new BatchLine().op(BatchLine.OpEnum.LIST_ENTRIES).id(id), EntryPage.class)
                        .getEntries())
                .isNotEmpty();
    }

    private static <T> T executeLine(BatchLine line, Class<T> bodyType) throws Exception {
        BatchResult result = new StreamsApi(client).executeBatch(line, null);
        return client.getObjectMapper().convertValue(result.getBody(), bodyType);
    }
}
