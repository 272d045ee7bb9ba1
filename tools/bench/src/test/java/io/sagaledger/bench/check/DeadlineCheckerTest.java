package io.sagaledger.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.bench.client.ApiRequest.CreateSaga;
import io.sagaledger.bench.client.ApiRequest.SagaMode;
import io.sagaledger.bench.client.Result;
import io.sagaledger.bench.client.SagaState;
import io.sagaledger.bench.cluster.MajorityOutages;
import io.sagaledger.bench.metrics.ViolationLog;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadlineCheckerTest {
    private final MajorityOutages outages = new MajorityOutages();
    private final ViolationLog violationLog = new ViolationLog();
    private final DeadlineChecker checker = new DeadlineChecker(DeadlineChecker.PROMISED_LIMIT, outages, violationLog);

    @ParameterizedTest
    @CsvSource({
        "APPROVING, 30, true",
        "CREDITING, 30, true",
        "APPROVING, 31, false",
        "COMPLETED, 1, false",
        "HELD, 1, false"
    })
    void awaitsOnlyASagaThatIsInAStepWithinTheLimit(SagaState state, int ageSeconds, boolean expected) {
        var result = new Result();
        result.status = Result.OK;
        result.state = state;
        result.firstStepTime = Instant.EPOCH.toString();

        assertThat(checker.mayStillFinish(result, 1000L * ageSeconds)).isEqualTo(expected);
    }

    /** The majority is down from second 100 to second 200. A hold's timeout is 10 s. */
    @ParameterizedTest
    @CsvSource({
        "WAIT_TERMINAL, COMPLETED, 0, 30, 0",
        "WAIT_TERMINAL, COMPLETED, 0, 31, 1",
        "WAIT_TERMINAL, CREDITING, 0, 31, 1",
        "WAIT_TERMINAL, COMPLETED, 75, 230, 0",
        "WAIT_TERMINAL, COMPLETED, 75, 231, 1",
        "WAIT_TERMINAL, COMPLETED, 69, 201, 1",
        "HOLD, COMPENSATED, 0, 40, 0",
        "HOLD, COMPENSATED, 0, 41, 1",
        "HOLD, HELD, 0, 40, 0",
        "HOLD, HELD, 0, 41, 1",
        "HOLD, HELD, 90, 230, 0"
    })
    void restartsLimitWhenMajorityReturns(
            SagaMode mode, SagaState state, int startSecond, int endSecond, int violationCount) {
        outages.startPolling(100_000);
        outages.recordNoMajority("s1");
        outages.recordNoMajority("s2");
        outages.recordMajority(200_000);
        outages.recordMajority(202_000);
        var result = new Result();
        result.status = Result.OK;
        result.state = state;
        result.firstStepTime = Instant.ofEpochSecond(startSecond).toString();
        result.lastStepTime = Instant.ofEpochSecond(state.isTerminal() ? endSecond : startSecond)
                .toString();

        checker.checkSaga(new CreateSaga(mode, "key", 1, 2, 3, 10_000), result, 1000L * endSecond);

        assertThat(violationLog.getViolationCount()).isEqualTo(violationCount);
    }
}
