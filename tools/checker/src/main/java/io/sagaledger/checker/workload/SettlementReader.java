package io.sagaledger.checker.workload;

import io.sagaledger.checker.history.HistoryFile;
import io.sagaledger.checker.history.Operation;
import io.sagaledger.checker.history.Request;
import io.sagaledger.checker.history.Transfer;
import java.util.List;
import java.util.Random;

/** Reads what a settlement implies, directly after a response, an event or a notice has revealed it. */
record SettlementReader(HttpApi api, HistoryFile history, RecordingClient client, Random random) {
    /** Reads the payee at one site, and sometimes both accounts and the transfer at every site. */
    void readEffects(String transferId, long payer, long payee) throws InterruptedException {
        Request readPayee = Request.create(Operation.GET_ACCOUNT, payee);
        if (random.nextInt(8) != 0) {
            client.sendOnce(readPayee, api.chooseNode(random));
            return;
        }
        List<Request> reads = List.of(
                readPayee,
                Request.create(Operation.GET_ACCOUNT, payer),
                Request.create(Operation.GET_TRANSFER, payer).withTransferId(transferId));
        try (TaskGroup tasks = new TaskGroup(history)) {
            for (String site : api.listSites()) {
                reads.forEach(read -> tasks.startTask(() -> client.sendOnce(read, api.chooseNode(random, site))));
            }
        }
    }

    /** Does nothing unless {@code transfer} has paid one account from another. */
    void readEffects(Transfer transfer) throws InterruptedException {
        if (transfer.hasCompleted() && transfer.hasTwoAccounts()) {
            readEffects(transfer.id(), transfer.payer(), transfer.payee());
        }
    }
}
