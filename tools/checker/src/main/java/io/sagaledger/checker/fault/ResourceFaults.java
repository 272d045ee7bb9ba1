package io.sagaledger.checker.fault;

import java.io.IOException;
import java.util.List;

/** Faults in which a site's processes keep running, and one of their resources stops working. */
record ResourceFaults(FaultContext context) {
    /** Injects {@code fault}, and requires that the site reports {@code expectedHealth} and gives up its shards. */
    void injectFault(String fault, String expectedHealth) throws IOException, InterruptedException {
        context.cluster().setResourceFault(context.getSite(0), fault);
        try {
            context.waitForFaultDuration(FaultContext.LONG_FAULT, List.of());
            context.supervisor().waitUntilUnhealthy(context.getSite(0), expectedHealth);
            context.supervisor().waitUntilOwningNothing(context.sites().getFirst(), context.getSite(1));
        } finally {
            context.cluster().setResourceFault(context.getSite(0), "none");
        }
    }
}
