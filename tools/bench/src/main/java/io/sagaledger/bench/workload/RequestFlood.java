package io.sagaledger.bench.workload;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.ApiRequest.CreateAccount;
import io.sagaledger.bench.client.ApiRequest.DecideHold;
import io.sagaledger.bench.client.ApiRequest.ListEntries;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.load.Activity;
import io.sagaledger.bench.load.ArrivalSchedule;
import io.sagaledger.bench.load.Flood;
import io.sagaledger.bench.load.MeasuredOperation;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** An open-loop flood of requests that start no saga: new empty accounts, full pages of entries, or repeated decisions. */
final class RequestFlood implements Activity {
    static final int PAGE_SIZE = 1_000;

    /** Keeps a tick short when the generator is behind, so that it also reads results. */
    private static final int MAX_REQUESTS_PER_TICK = 2048;

    private final WorkloadConfig config;
    private final Flood flood;
    private final Session session;
    private final ArrivalSchedule schedule;
    private final List<String> finishedTransferIds;

    /** Random, so that a repeated run creates new accounts. The range is above all generators' and below the unknown payees'. */
    private long nextAccountId =
            ThreadLocalRandom.current().nextLong(AccountRange.MAX_ID / 8 * 5, AccountRange.MAX_ID / 8 * 7);

    RequestFlood(
            WorkloadConfig config,
            Flood flood,
            Session session,
            ArrivalSchedule schedule,
            List<String> finishedTransferIds) {
        this.finishedTransferIds = finishedTransferIds;
        this.config = config;
        this.flood = flood;
        this.session = session;
        this.schedule = schedule;
    }

    @Override
    public boolean advanceTo(long nowNanos) {
        for (int count = 0; count < MAX_REQUESTS_PER_TICK && schedule.getNextNanos() <= nowNanos; count++) {
            session.client().submitOperation(new FloodOperation(createRequest(), schedule.removeNext()), nowNanos);
        }
        return schedule.getNextNanos() == ArrivalSchedule.END;
    }

    private ApiRequest createRequest() {
        return switch (flood.kind()) {
            case ACCOUNTS -> new CreateAccount(nextAccountId++, config.currency(), null, 0, 0, 0);
            case ENTRIES -> new ListEntries(config.getFirstAccountId(flood.workerIndex()), PAGE_SIZE, null);
            case DECISIONS ->
                new DecideHold(
                        finishedTransferIds.get(ThreadLocalRandom.current().nextInt(finishedTransferIds.size())),
                        false,
                        0);
            case WRITES, HOLDS -> throw new IllegalStateException("kind=" + flood.kind() + " starts sagas");
        };
    }

    private final class FloodOperation extends MeasuredOperation {
        FloodOperation(ApiRequest request, long scheduledNanos) {
            super(request, scheduledNanos, flood.kind().getLatencyKind(), session.recorder());
        }

        @Override
        protected void onAnswer(Result result, long nowNanos) {
            int expectedStatus = flood.kind() == Flood.Kind.DECISIONS ? Result.CONFLICT : Result.OK;
            if (result.status != expectedStatus || result.hasEntryGap) {
                reportViolation("status=" + expectedStatus + " and no gap in the entries", result);
            }
            recordLatency(nowNanos);
        }
    }
}
