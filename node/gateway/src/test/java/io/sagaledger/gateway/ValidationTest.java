package io.sagaledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.TransferId;
import io.sagaledger.replica.routing.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValidationTest extends GatewayTestBase {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            POST /v1/transfers | {'payer':1,'payee':2,'amount':1.0} | amount
            POST /v1/transfers | {'payer':1,'payee':2,'amount':1e2} | amount
            POST /v1/transfers | {'payer':1,'payee':2,'amount':'5'} | amount
            POST /v1/transfers | {'payer':1,'payee':2,'amount':0} | amount
            POST /v1/transfers | {'payer':1,'payee':2,'amount':-5} | amount
            POST /v1/transfers | {'payer':1,'payee':2,'amount':05} | amount
            POST /v1/transfers | {'payer':1,'payee':2,'amount':NaN} | amount
            POST /v1/transfers | {'payer':1,'payee':2,'amount':true} | amount
            POST /v1/transfers | {'payer':1,'payee':2,'amount':[[5]]} | amount
            POST /v1/transfers | {'payer':1,'payee':2,'amount':9007199254740992} | amount
            POST /v1/transfers | {'payer':1,'payee':2,'amount':18446744073709551621} | amount
            POST /v1/transfers | {'payer':1,'payee':2,'amount':null,'amount':5} | amount
            POST /v1/transfers | {'payer':1,'payee':2} | amount
            POST /v1/transfers | {'payer':1,'payee':1,'amount':5} | payee
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'memo':'a'} | memo
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'status':'open'} | status
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'currency':'eur'} | currency
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'voidable':true} | voidable
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'metadata':'a'} | metadata
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'metadata':['a']} | metadata
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'metadata':{'a':1}} | metadata
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'metadata':{'a':null}} | metadata
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'metadata':{'a':{'b':'c'}}} | metadata
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'metadata':{'':'a'}} | metadata
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'metadata':{'a':'b','a':'b'}} | metadata
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'metadata':{'a':'\\ud800'}} | metadata
            POST /v1/transfers/1-7-0000000000001234/reject | {'reason_code':'AC 04'} | reason_code
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'key':'a'} | key
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'timeout_ms':25001} | timeout_ms
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5,'reference':'\\ud800'} | reference
            POST /v1/transfers | `` | payer
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5 | ``
            POST /v1/transfers | {'payer':1,'payee':2,'amount':5}{} | ``
            POST /v1/transfers | [] | ``
            POST /v1/transfers?wait=never | {'payer':1,'payee':2,'amount':5} | wait
            POST /v1/transfers?amount=5 | {'payer':1,'payee':2} | amount
            POST /v1/holds | {'payer':1,'payee':2,'amount':5} | timeout_ms
            POST /v1/transfers/1-7-0000000000001234/accept | {'amount':0} | amount
            POST /v1/transfers/1-7-0000000000001234/verdict | {'approved':'true','epoch':1} | approved
            POST /v1/accounts | {'id':1,'currency':'eur'} | currency
            POST /v1/accounts | {'id':1,'currency':'EUR','limits':5} | limits
            POST /v1/accounts | {'id':1,'currency':'EUR','limits':{'daily':0}} | limits.daily
            POST /v1/accounts | {'id':1,'currency':'EUR','limits':{'weekly':1}} | limits.weekly
            POST /v1/accounts | {'id':1,'currency':'EUR','limits.daily':1} | limits.daily
            PATCH /v1/accounts/1 | {'status':'deleted'} | status
            PATCH /v1/accounts/1 | {'id':2} | id
            GET /v1/accounts/abc | `` | id
            GET /v1/accounts/1?consistency=local&consistency=local | `` | consistency
            GET /v1/accounts/1/entries?limit=1001 | `` | limit
            GET /v1/accounts/1/entries?cursor=-1 | `` | cursor
            GET /v1/accounts?ids=1,,2 | `` | ids
            GET /v1/events?cursor=abc | `` | cursor
            GET /v1/events?include=all | `` | include
            PUT /v1/participants/a%20b | `` | name
            PUT /v1/participants/bank | {'approval_url':'approve'} | approval_url
            PUT /v1/fees/EUR | {'fixed':1,'basis_points':10001} | basis_points
            """)
    void rejectsInvalidInputAndNamesTheField(String route, String body, String expectedField) throws Exception {
        Reply reply = sendAsOperator(route, body);

        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.getText("field")).isEqualTo(expectedField);
        assertThat(reply.getText("detail")).contains(expectedField);
        assertThat(backend.requests).isEmpty();
        assertThat(sendAsOperator("POST /v1/transfers", TRANSFER_BODY).status()).isEqualTo(200);
    }

    @Test
    void requiresOneKeyOfAtMost255Characters() throws Exception {
        var request = buildRequest(FakeBackend.OPERATOR_TOKEN, "POST /v1/transfers", TRANSFER_BODY);

        assertThat(sendRequest(request).getText("field")).isEqualTo("Idempotency-Key");
        assertThat(sendRequest(request.setHeader("Idempotency-Key", "k".repeat(256)))
                        .getText("field"))
                .isEqualTo("Idempotency-Key");
        assertThat(sendRequest(request.setHeader("Idempotency-Key", "k".repeat(255)))
                        .status())
                .isEqualTo(200);
        assertThat(sendRequest(request.header("Idempotency-Key", "second")).getText("field"))
                .isEqualTo("Idempotency-Key");
    }

    @Test
    void acceptsABodyWithAByteOrderMarkAndLineBreaks() throws Exception {
        assertThat(sendAsOperator("POST /v1/transfers", "\uFEFF\r\n" + TRANSFER_BODY.replace(",", ",\r\n") + "\r\n")
                        .status())
                .isEqualTo(200);
    }

    @Test
    void treatsEncodedSlashAsPartOfItsPathSegment() throws Exception {
        assertThat(sendAsOperator("GET /v1%2Faudit", "").getText("code")).isEqualTo("route_not_found");
        assertThat(sendAsOperator("GET /v1/accounts/1%2Fentries", "").getText("field"))
                .isEqualTo("id");
        assertThat(backend.requests).isEmpty();
        assertThat(sendAsOperator("GET /v1/accounts/%31", "").status()).isEqualTo(200);
    }

    @Test
    void answersNotFoundForAnIdThatNoShardCanHave() throws Exception {
        String controlShardId = new TransferId(FakeBackend.SHARD_COUNT, 1, 1).toApiString();

        assertThat(sendAsOperator("GET /v1/transfers/" + controlShardId, "").status())
                .isEqualTo(404);
        assertThat(sendAsOperator("GET /v1/transfers/unknown", "").status()).isEqualTo(404);
        assertThat(backend.requests).isEmpty();
    }
}
