package io.sagaledger.simulator.workload;

import static io.sagaledger.simulator.runtime.Nanos.SECOND;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.cap.GetExposures;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.history.RecordingClient;
import io.sagaledger.simulator.runtime.Randoms;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The operator's requests about net debit caps: changes below the first amount, pay-ins, payouts and reads. Half of the seeds have no cap. */
final class CapWorkload {
    private static final long INTERVAL_NANOS = SECOND / 2;
    private static final long MIN_CAP_AMOUNT = 2 * WorkloadFixture.MAX_AMOUNT;
    private static final long MAX_CAP_AMOUNT = 20 * WorkloadFixture.MAX_AMOUNT;

    private final WorkloadClient client;
    private final SplittableRandom random;
    private final List<PutCap> firstCaps = new ArrayList<>();
    private int keyCount;

    CapWorkload(WorkloadClient client, SplittableRandom random) {
        this.client = client;
        this.random = random;
    }

    /** Precedes every payment, so that no exposure may ever exceed the first amount of its cap. */
    void putCapsAndStart(RecordingClient recorder) {
        if (random.nextBoolean()) {
            return;
        }
        for (String name : Randoms.chooseElements(random, WorkloadFixture.PARTICIPANTS, 2)) {
            firstCaps.add(new PutCap(
                    name,
                    WorkloadFixture.CURRENCY,
                    Randoms.generateLogUniform(random, MIN_CAP_AMOUNT, MAX_CAP_AMOUNT)));
        }
        recorder.executeAll(client.chooseNode(), firstCaps, Response.SettingsExcerpt.class);
        client.repeatTask(INTERVAL_NANOS, this::submitNextRequest);
    }

    private void submitNextRequest() {
        Request request = createRequest(Randoms.chooseElement(random, firstCaps));
        int attemptCount = request instanceof BookSettlement ? random.nextInt(1, 3) : 1;
        for (int attempt = 0; attempt < attemptCount; attempt++) {
            client.scheduleRequest(0, Principal.OPERATOR, request, _ -> {});
        }
    }

    private Request createRequest(PutCap firstCap) {
        long amount = 1 + random.nextLong(WorkloadFixture.MAX_AMOUNT);
        return switch (random.nextInt(12)) {
            case 0 -> new PutCap(firstCap.name(), firstCap.currency(), random.nextLong(MIN_CAP_AMOUNT));
            case 1, 2 -> firstCap;
            case 3, 4, 5, 6 ->
                new BookSettlement(
                        firstCap.name(),
                        "settlement-" + ++keyCount,
                        firstCap.currency(),
                        Settlement.NO_WINDOW,
                        random.nextBoolean() ? amount : -amount);
            default -> new GetExposures(null);
        };
    }
}
