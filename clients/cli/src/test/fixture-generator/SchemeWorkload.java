package io.sagaledger.cli.compatibility;

import static io.sagaledger.cli.compatibility.ApiRequest.OPERATOR;
import static io.sagaledger.cli.compatibility.ApiRequest.createGet;
import static io.sagaledger.cli.compatibility.ApiRequest.createWrite;

import java.util.List;

/**
 * Creates the state of level 5 that Level5Checks continues: aliases, a cap, a settlement, a closed window, and ISO 20022 payments, returns
 * and recalls from account 60 of north to account 61 of south.
 *
 * @param retries receives the requests whose responses must not change
 */
record SchemeWorkload(ApiClient api, IsoDocuments documents, List<ApiRequest> retries) {
    void createSettings() throws Exception {
        for (String alias : List.of("'iban','value':'" + IsoDocuments.NORTH_IBAN + "','account':60", "'iban','value':'" + IsoDocuments.SOUTH_IBAN + "','account':61",
                "'phone','value':'+49 30 1234567','account':62", "'email','value':'Stra\u00dfe@B\u00fccher.example','account':61",
                "'email','value':'anna@stra\u00dfe.example','account':61")) {
            api.fetchJson(createWrite(OPERATOR, "POST", "/v1/aliases", null, "{'type':" + alias + "}"));
            retries.add(createWrite("north", "POST", "/v1/aliases/lookup", null, "{'type':" + alias.replaceAll(",'account.*", "") + "}"));
        }
        sendAndRecord(createWrite("south", "POST", "/v1/aliases/update", "alias-move", "{'type':'phone','value':'+49301234567','account':61}"));
        sendAndRecord(createWrite(OPERATOR, "PUT", "/v1/participants/north/caps/EUR", "cap", "{'amount':50000}"));
        sendAndRecord(createWrite(OPERATOR, "POST", "/v1/participants/north/settlements", "pay-in", "{'currency':'EUR','amount':700}"));
        retries.add(createGet("north", "/v1/participants/north/settlements"));
    }

    /** North's exposure grows by 35.00 in each run. */
    void runWorkload(String prefix) throws Exception {
        for (String name : List.of("refunded", "refunded-without-id", "recalled", "recall-rejected", "recall-open")) {
            checkStatus(documents.createPayment(prefix + name, 10), "ACSC");
            retries.add(createGet("north", "/v1/transfers?participant=north&transaction_id=" + prefix + name));
        }
        checkStatus(documents.createPayment(prefix + "over-cap", 900), "RJCT");
        checkStatus(documents.createReturn(prefix + "refunded", 4, true), "ACSC");
        checkStatus(documents.createReturn(prefix + "refunded-without-id", 4, false), "ACSC");
        for (String name : List.of("recalled", "recall-rejected", "recall-open")) {
            checkStatus(documents.createRecall(prefix + name, "C-" + prefix + name), "ACCP");
        }
        checkStatus(documents.createReturn(prefix + "recalled", 8, true), "ACSC");
        checkStatus(documents.createRecallRejection(prefix + "recall-rejected"), "ACCP");
        sendAndRecord(createWrite("north", "POST", "/v1/transfers", null,
                "{'payer':60,'payee_alias':{'type':'phone','value':'+49301234567'},'amount':100,'transaction_id':'%sby-alias'}", prefix));
        if (prefix.isEmpty()) {
            sendAndRecord(createWrite(OPERATOR, "POST", "/v1/windows/1/close", null, ""));
        }
    }

    private void sendAndRecord(ApiRequest request) throws Exception {
        api.fetchJson(request);
        retries.add(request);
    }

    private void checkStatus(ApiRequest request, String expectedStatus) throws Exception {
        String status = api.fetchIsoStatus(request);
        if (!status.equals(expectedStatus)) {
            throw new IllegalStateException("%s got status=%s, expected %s".formatted(request, status, expectedStatus));
        }
    }
}
