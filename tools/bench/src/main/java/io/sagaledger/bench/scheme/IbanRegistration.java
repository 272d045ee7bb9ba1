package io.sagaledger.bench.scheme;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.load.WorkerPool;
import java.io.IOException;

/** Gives each account of one generator its IBAN. */
final class IbanRegistration {
    private IbanRegistration() {}

    static void registerIbans(AccountRange accounts, WorkerPool workers) throws IOException {
        workers.runBulkJobs(workerIndex -> (itemIndex, job) -> {
            long account = accounts.firstId() + itemIndex * workers.getWorkerCount() + workerIndex;
            if (!accounts.contains(account)) {
                return false;
            }
            job.submitRequest(new ApiRequest.CreateIban(account), result -> {
                // An earlier attempt or run has created it. If it names another account, its payments fail their
                // checksums.
                if (result.status != Result.OK && !result.code.equals("alias_exists")) {
                    job.failJob("the IBAN of account=%d cannot be created (%s)".formatted(account, result));
                }
            });
            return true;
        });
    }
}
