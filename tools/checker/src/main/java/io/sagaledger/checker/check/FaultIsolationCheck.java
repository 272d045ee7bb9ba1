package io.sagaledger.checker.check;

import io.sagaledger.checker.history.Call;
import io.sagaledger.checker.history.SiteFault;
import java.util.List;

/** P12: a fault that is confined to one site causes no failed request at the others, while it lasts or when it ends. */
final class FaultIsolationCheck implements Check {
    @Override
    public String getName() {
        return "P12 one site's fault stays in that site";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        List<Call> calls = history.streamAllCalls().toList();
        for (SiteFault fault : history.siteFaults) {
            for (Call call : calls) {
                // A request that started during the previous fault has met two, and that one can still fail it.
                if (!call.site().equals(fault.site())
                        && call.startMicros() >= fault.healthySinceMicros()
                        && call.endMicros() >= fault.startMicros()
                        && call.endMicros() <= fault.endMicros()) {
                    violations.requireThat(
                            !call.needsRetry(),
                            "a request failed at another site",
                            call,
                            call.result().error(),
                            fault);
                }
            }
        }
    }
}
