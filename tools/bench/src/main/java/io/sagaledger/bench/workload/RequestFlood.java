package io.sagaledger.bench.workload;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.ApiRequest.CreateAccount;
import io.sagaledger.bench.client.ApiRequest.ListEntries;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.load.Activity;
import io.sagaledger.bench.load.ArrivalSchedule;
import io.sagaledger.bench.load.Flood;
import io.sagaledger.bench.load.MeasuredOperation;
import java.util.concurrent.ThreadLocalRandom;

/** An open-loop flood of requests that start no saga: new empty accounts, or full pages of one account's entries. */
final class RequestFlood implements Activity {
    static final int PAGE_SIZE = 1_000;

    /** Keeps a tick short when the generator is behind, so that it also reads results. */
    private static final int MAX_REQUESTS_PER_TICK = 2048;

    private final WorkloadConfig config;
    private final Flood flood;
    private final Session session;
    private final ArrivalSchedule schedule;

    /** Random, so that a repeated run creates new accounts. The range is above all generators' and below the unknown payees'. */
    private long nextAccountId =
            ThreadLocalRandom.current().nextLong(AccountRange.MAX_ID / 8 * 5, AccountRange.MAX_ID / 8 * 7);

    RequestFlood(WorkloadConfig config, Flood flood, Session session, ArrivalSchedule schedule) {
        this.config = config;
        this.flood = flood;
        this.session = session;
        this.schedule = schedule;
    }

    @Override
    public boolean advanceTo(long nowNanos) {
        for (int count = 0; count < MAX_REQUESTS_PER_TICK && schedule.getNextNanos() <= nowNanos; count++) {
            ApiRequest request = flood.kind() == Flood.Kind.ACCOUNTS
                    ? new CreateAccount(nextAccountId++, config.currency(), null, 0, 0, 0)
                    : new ListEntries(config.getFirstAccountId(flood.workerIndex()), PAGE_SIZE, null);
            session.client().submitOperation(new FloodOperation(request, schedule.removeNext()), nowNanos);
        }
        return schedule.getNextNanos() == ArrivalSchedule.END;
    }

    private final class FloodOperation extends MeasuredOperation {
        FloodOperation(ApiRequest request, long scheduledNanos) {
            super(request, scheduledNanos, flood.kind().getLatencyKind(), session.recorder());
        }

        @Override
        protected void onAnswer(Result result, long nowNanos) {
            if (result.status != Result.OK || result.hasEntryGap) {
                reportViolation("status=200 and no gap in the entries", result);
            }
            recordLatency(nowNanos);
        }
    }
}
