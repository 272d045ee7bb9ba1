package io.sagaledger.bench.scheme;

import io.sagaledger.bench.client.Operation;
import io.sagaledger.bench.cluster.Fault;
import io.sagaledger.bench.cluster.Node;
import io.sagaledger.bench.metrics.RunClock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The banks and sites that the faults of a run target. */
final class FaultScope {
    private record Silence(int bankIndex, double startSeconds, double endSeconds) {}

    private final List<Silence> silences = new ArrayList<>();
    private final BitSet silentBankIndexes = new BitSet();
    private final BitSet siteIndexes = new BitSet();

    FaultScope(List<Fault> faults, List<Node> nodes) {
        for (Fault fault : faults) {
            fault.getSilentBankIndexes().forEach(bankIndex -> {
                silentBankIndexes.set(bankIndex);
                silences.add(new Silence(bankIndex, fault.atSeconds(), fault.atSeconds() + fault.getSilenceSeconds()));
            });
            nodes.stream().filter(node -> node.isTargetOf(fault)).forEach(node -> siteIndexes.set(node.siteIndex()));
        }
    }

    /** Returns true if the run has a fault, and none targets the payment's banks or the site to which it was first sent. */
    boolean isUnaffected(PaymentReference reference, int firstSiteIndex) {
        return !(silences.isEmpty() && siteIndexes.isEmpty())
                && !silentBankIndexes.get(reference.payerBankIndex())
                && !silentBankIndexes.get(reference.payeeBankIndex())
                && (firstSiteIndex == Operation.ANY_SITE || !siteIndexes.get(firstSiteIndex));
    }

    /** Returns when the bank next answers, which is {@code nowNanos} unless it is silent. */
    long findEndOfSilence(Bank bank, RunClock clock, long nowNanos) {
        for (Silence silence : silences) {
            long endNanos = clock.toNanos(silence.endSeconds());
            if (silence.bankIndex() == bank.index()
                    && nowNanos - clock.toNanos(silence.startSeconds()) >= 0
                    && nowNanos - endNanos < 0) {
                return endNanos;
            }
        }
        return nowNanos;
    }
}
