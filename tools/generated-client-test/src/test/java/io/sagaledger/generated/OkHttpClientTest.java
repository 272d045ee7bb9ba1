package io.sagaledger.generated;

import static org.assertj.core.api.Assertions.assertThat;

import generated.okhttp.ApiClient;
import generated.okhttp.api.AccountsApi;
import generated.okhttp.api.NodeApi;
import generated.okhttp.api.OperatorApi;
import generated.okhttp.api.TransfersApi;
import generated.okhttp.model.AmountRequest;
import generated.okhttp.model.NewAccount;
import generated.okhttp.model.NewHold;
import generated.okhttp.model.Transfer;
import io.sagaledger.devcluster.ClusterFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client of the generator's default library, which validates responses and cannot send or read NDJSON. */
@Timeout(300)
class OkHttpClientTest {
    private static final long PAYER = 11;
    private static final long PAYEE = 12;

    private static ApiClient client;

    @BeforeAll
    static void createClient() throws Exception {
        ClusterFile cluster = SharedCluster.getClusterFile();
        client = new ApiClient();
        client.setBasePath(cluster.getNodes().getFirst().url().toString());
        client.setBearerToken(cluster.getOperatorToken());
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
                        .putParticipant("okhttp", null, null, null)
                        .getApprovalUrl())
                .isNull();
        assertThat(new NodeApi(client).getStatus().getSites()).hasSize(5);
    }
}
