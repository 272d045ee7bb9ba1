package io.sagaledger.bench.scheme;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.check.Observation;
import io.sagaledger.bench.check.Outcome;
import io.sagaledger.bench.client.ApiRequest;
import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.ApiRequest.GetAccount;
import io.sagaledger.bench.client.ApiRequest.GetTransfer;
import io.sagaledger.bench.client.ApiRequest.ListEntries;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.load.Activity;
import io.sagaledger.bench.load.ArrivalSchedule;
import io.sagaledger.bench.load.MeasuredOperation;
import io.sagaledger.bench.metrics.LatencyKind;
import java.util.random.RandomGenerator;

/** One worker's Poisson stream of confirmed reads, each its own request. Most name a payment that was just answered, so a stale result is detected. */
final class ReadTraffic implements Activity {
    private static final int MAX_READS_PER_TICK = 2048;
    private static final int READS_PER_PAGE = 50;
    private static final int PAGE_SIZE = 20;

    /** A page is of one of the bank's most frequent payees, because most accounts have fewer entries than a page. */
    private static final int PAGED_ACCOUNT_COUNT = 100;

    /** The payer of a completed transfer has at least the entries opening, hold and settle. */
    private static final long MIN_PAYER_SEQUENCE = 3;

    private final PayerSession session;
    private final ArrivalSchedule schedule;
    private final RandomGenerator random;
    private long readCount;

    ReadTraffic(PayerSession session, ArrivalSchedule schedule, RandomGenerator random) {
        this.session = session;
        this.schedule = schedule;
        this.random = random;
    }

    @Override
    public boolean advanceTo(long nowNanos) {
        for (int count = 0; count < MAX_READS_PER_TICK && schedule.getNextNanos() <= nowNanos; count++) {
            Bank bank = session.payments().getPlanner().selectReadingBank(++readCount);
            session.payers().getClient(bank).submitOperation(createRead(bank, schedule.removeNext()), nowNanos);
        }
        return schedule.getNextNanos() == ArrivalSchedule.END;
    }

    private Read createRead(Bank bank, long scheduledNanos) {
        AccountRange accounts = bank.accounts();
        if (readCount % READS_PER_PAGE == 0) {
            long accountId = accounts.firstId() + random.nextInt(Math.min(PAGED_ACCOUNT_COUNT, accounts.count()));
            return new Read(new ListEntries(accountId, PAGE_SIZE, null), scheduledNanos, Outcome.UNKNOWN, session);
        }
        long sequence = session.payers().removeLatestPayment(bank);
        if (sequence == PayerClients.NO_SEQUENCE) {
            return new Read(
                    new GetAccount(accounts.firstId() + random.nextInt(accounts.count())),
                    scheduledNanos,
                    Outcome.UNKNOWN,
                    session);
        }
        CreateSaga saga = session.payments().getPlanner().planSaga(bank, sequence);
        return new Read(
                readCount % 2 == 0 ? new GetAccount(saga.payer()) : new GetTransfer(saga.payer(), saga.key()),
                scheduledNanos,
                session.payments().getOutcome(sequence),
                session);
    }

    /** A read of a payment that had {@code outcome} before the read was sent, of that payment's payer, or of a page. */
    static final class Read extends MeasuredOperation {
        private final Outcome outcome;
        private final LineChecker lines;

        Read(ApiRequest request, long scheduledNanos, Outcome outcome, PayerSession session) {
            super(
                    request,
                    scheduledNanos,
                    request instanceof ListEntries ? LatencyKind.ENTRIES_PAGE : LatencyKind.READ,
                    session.recorder());
            this.outcome = outcome;
            lines = session.lines();
        }

        @Override
        protected void onAnswer(Result result, long nowNanos) {
            recordLatency(nowNanos);
            long minSequence = outcome.observation() == Observation.COMPLETED ? MIN_PAYER_SEQUENCE : 1;
            if (result.status != Result.OK) {
                reportViolation("status=200", result);
            } else if (getRequest() instanceof ListEntries) {
                if (result.hasEntryGap || result.entryCount != Math.clamp(result.newestEntrySequence, 1, PAGE_SIZE)) {
                    reportViolation("the newest entries without a gap", result);
                }
            } else if (getRequest() instanceof GetAccount) {
                if (result.balance < 0 || result.sequence < minSequence) {
                    reportViolation("balance>=0 and sequence>=" + minSequence, result);
                }
            } else if (outcome.permitsResult(result)) {
                lines.checkAnswer(result, nowNanos);
            } else {
                reportViolation(outcome.toString(), result);
            }
        }
    }
}
