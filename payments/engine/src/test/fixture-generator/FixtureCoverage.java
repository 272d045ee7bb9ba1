package io.sagaledger.engine.replay;

import io.sagaledger.engine.message.CapMessage;
import io.sagaledger.engine.message.GroupMessage;
import io.sagaledger.engine.message.Message;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.api.Operations;
import io.sagaledger.replica.channel.ChannelControl;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Lists what the recorded runs must contain. */
final class FixtureCoverage {
    private FixtureCoverage() {}

    static void checkCoverage(Map<String, Integer> coverage) {
        List<String> required = new ArrayList<>(List.of("partial capture", "completed leg", "refund total from history", "shrunk tables",
                "snapshot with PAYER CANCEL_NOTICE", "snapshot with PAYEE CANCEL_NOTICE", "snapshot with PAYEE CREDIT_NOTICE",
                "snapshot after resumption with loss=true", "snapshot after resumption with loss=false",
                "message after suspension", "snapshot with awaited peer", "update that has waited", "overtaken update",
                "snapshot with debitMissing=true", "snapshot with debitMissing=false", "reused credit", "problem QUOTA_EXCEEDED",
                "alias with version=2", "claim with version=2", "completed with transaction id", "completed with alias",
                "completed REFUND with return key", "completed RECALL with return key", "snapshot after Credit", "snapshot after ClaimGrant",
                "no room for open sagas", "no room for accounts", "no room for history", "no room for recent refunds"));
        Arrays.stream(Reason.values()).forEach(reason -> required.add("reason " + reason));
        // No transfer lists the step CLAIM.
        Arrays.stream(Step.Name.values()).filter(name -> name != Step.Name.CLAIM).forEach(name -> required.add("step " + name));
        Arrays.stream(TransferState.values()).forEach(state -> required.add("state " + state));
        Arrays.stream(TransferKind.values()).forEach(kind -> required.add("completed " + kind));
        List.of("RETRY", "CUT", "TIMERS").forEach(type -> required.add("command " + type));
        List.of("APPROVING", "HELD", "CREDITING").forEach(state -> required.add("snapshot with " + state));
        for (Class<?> parent : List.of(Message.class, GroupMessage.class, CapMessage.class, ChannelControl.class)) {
            Arrays.stream(parent.getPermittedSubclasses()).filter(Class::isRecord).forEach(type -> required.add("snapshot after " + type.getSimpleName()));
        }
        Operations.ALL.stream().filter(spec -> spec.workClass().isWrite()).forEach(spec -> required.add("write " + spec));
        coverage.forEach((item, count) -> System.out.println(count + "\t" + item));
        required.removeAll(coverage.keySet());
        if (!required.isEmpty()) {
            throw new IllegalStateException("the runs do not cover " + required);
        }
    }
}
