package io.sagaledger.bench.workload;

import io.sagaledger.bench.check.AccountRange;
import io.sagaledger.bench.check.LedgerChecker;
import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.ApiRequest.SagaMode;
import io.sagaledger.bench.load.CounterRandom;
import io.sagaledger.bench.load.Flood;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * Computes each saga from the seed and its position alone. The generator therefore stores no request: it recomputes one
 * for a retry, a decision or the final check. Not thread-safe.
 */
final class SagaPlanner {
    static final long PER_TRANSFER_LIMIT = 100_000;
    static final long APPROVAL_TIMEOUT_MILLIS = 25_000;

    private static final long MAX_HOLD_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(90);
    private static final long MIN_AMOUNT = 100;
    private static final long MAX_AMOUNT = 2_000;
    private static final long OVER_BALANCE_AMOUNT = 100_000_000_000_000L;
    private static final int CREDITS_PER_MERCHANT_CREDIT = 12;
    private static final int ACCEPTS_PER_PARTIAL_CAPTURE = 4;
    /** A prime above every account count, so multiplying by it permutes the Zipf ranks over the accounts. */
    private static final long RANK_MULTIPLIER = 2_654_435_761L;

    private static final List<SagaKind> PEAK_KINDS_BY_PERCENTILE = Stream.of(
                    Collections.nCopies(9, SagaKind.ACCEPTED_HOLD),
                    Collections.nCopies(1, SagaKind.REJECTED_HOLD),
                    Collections.nCopies(2, SagaKind.OVER_LIMIT),
                    Collections.nCopies(2, SagaKind.OVER_BALANCE),
                    Collections.nCopies(1, SagaKind.UNKNOWN_PAYEE),
                    Collections.nCopies(85, SagaKind.TRANSFER))
            .flatMap(List::stream)
            .toList();
    private static final List<SagaKind> HOLD_KINDS =
            PEAK_KINDS_BY_PERCENTILE.stream().filter(SagaKind::isHold).toList();

    private final WorkloadConfig config;
    private final long keyNonce;
    private final long initialHoldCount;
    private final CounterRandom random = new CounterRandom();
    private final DiscreteSampler zipfSampler;
    private final List<DiscreteSampler> payerRankSamplers;

    /** {@code keyNonce} makes the keys differ from those of an earlier run with the same seed on the same cluster. */
    SagaPlanner(WorkloadConfig config, long keyNonce) {
        this.config = config;
        this.keyNonce = keyNonce;
        initialHoldCount = config.getInitialHoldsPerWorker();
        zipfSampler = RejectionInversionZipfSampler.of(random, config.accounts().count() - 1, 1);
        payerRankSamplers = IntStream.range(0, config.participantCount())
                .<DiscreteSampler>mapToObj(index ->
                        RejectionInversionZipfSampler.of(random, config.getPayerCount(index), config.payerSkew()))
                .toList();
    }

    SagaPlan planSaga(int workerIndex, long sequence) {
        random.moveTo(config.seed(), workerIndex, sequence);
        String key = random.nextKey(keyNonce);
        SagaKind kind = selectKind(workerIndex, sequence);
        long payer = selectPayer(workerIndex);
        long payee = kind == SagaKind.UNKNOWN_PAYEE
                ? AccountRange.MAX_ID - random.nextInt(Integer.MAX_VALUE)
                : selectPayee(payer);
        long amount = random.nextLong(MIN_AMOUNT, MAX_AMOUNT + 1)
                + switch (kind) {
                    case OVER_LIMIT -> PER_TRANSFER_LIMIT;
                    case OVER_BALANCE -> OVER_BALANCE_AMOUNT;
                    default -> 0;
                };
        CreateSaga request = switch (kind) {
            case ACCEPTED_HOLD, REJECTED_HOLD ->
                new CreateSaga(SagaMode.HOLD, key, payer, payee, amount, LedgerChecker.STABLE_HOLD_TIMEOUT_MILLIS);
            case ABANDONED_HOLD -> new CreateSaga(SagaMode.HOLD, key, payer, payee, 1, MAX_HOLD_TIMEOUT_MILLIS);
            case APPROVAL -> new CreateSaga(SagaMode.WAIT_ACCEPTED, key, payer, payee, amount, APPROVAL_TIMEOUT_MILLIS);
            default -> new CreateSaga(SagaMode.WAIT_TERMINAL, key, payer, payee, amount, 0);
        };
        boolean partialCapture = kind == SagaKind.ACCEPTED_HOLD && random.nextInt(ACCEPTS_PER_PARTIAL_CAPTURE) == 0;
        return new SagaPlan(workerIndex, sequence, kind, request, partialCapture ? amount / 2 : request.amount());
    }

    private SagaKind selectKind(int workerIndex, long sequence) {
        if (config.floodsWith(workerIndex, Flood.Kind.HOLDS)) {
            return SagaKind.ABANDONED_HOLD;
        }
        if (!config.workload().hasPeakMix()) {
            return config.needsApproval(workerIndex) ? SagaKind.APPROVAL : SagaKind.TRANSFER;
        }
        List<SagaKind> kinds = sequence < initialHoldCount ? HOLD_KINDS : PEAK_KINDS_BY_PERCENTILE;
        return kinds.get(random.nextInt(kinds.size()));
    }

    /** Selects among the participant's accounts, apart from the hot account. */
    private long selectPayer(int participantIndex) {
        if (config.workload() == Workload.HOT_PAYER) {
            return config.getHotAccountId();
        }
        if (config.floodsWith(participantIndex, Flood.Kind.ENTRIES)) {
            return config.getFirstAccountId(participantIndex);
        }
        return config.getPayerId(
                participantIndex, payerRankSamplers.get(participantIndex).sample());
    }

    private long selectPayee(long payer) {
        if (config.workload() == Workload.HOT_PAYEE
                || (config.workload().hasPeakMix() && random.nextInt(CREDITS_PER_MERCHANT_CREDIT) == 0)) {
            return config.getHotAccountId();
        }
        long payee;
        do {
            payee = config.getHotAccountId()
                    + 1
                    + zipfSampler.sample()
                            * RANK_MULTIPLIER
                            % (config.accounts().count() - 1);
        } while (payee == payer);
        return payee;
    }
}
