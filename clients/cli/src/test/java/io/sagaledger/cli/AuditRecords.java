package io.sagaledger.cli;

import io.sagaledger.client.AuditLogPage;
import io.sagaledger.client.SagaledgerClient;
import java.util.ArrayList;
import java.util.List;

/** Each transfer of an operator has an audit record, so a test's own load can move an earlier record beyond the first page. */
final class AuditRecords {
    private static final int MAX_PAGE_SIZE = 200;

    private AuditRecords() {}

    static List<AuditLogPage.Entry> readAllRecords(SagaledgerClient client) {
        List<AuditLogPage.Entry> records = new ArrayList<>();
        String cursor = null;
        do {
            AuditLogPage page = client.listAuditLog(MAX_PAGE_SIZE, cursor).join();
            records.addAll(page.records());
            cursor = page.nextCursor();
        } while (cursor != null);
        return records;
    }
}
