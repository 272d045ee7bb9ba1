package io.sagaledger.engine.replay;

import io.sagaledger.model.operation.group.CreateTransferGroup;
import java.util.stream.LongStream;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.model.operation.transfer.GetRefundTotal;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.replica.machine.CommandSink;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.replica.machine.Sharding;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** The shards of one run, and what its clients know. */
final class RecordedCluster {
    static final Sharding SHARDING = new Sharding(3);

    record Submission(Principal principal, Request write) {}

    final List<Submission> lostSubmissions = new ArrayList<>();
    /** The groups that preceded a recovery, and can have lost a leg. */
    final ArrayDeque<Submission> groupsToRetry = new ArrayDeque<>();
    final List<RecordedShard> shards = new ArrayList<>();
    final Map<TransferId, Response.Transfer> transfers = new LinkedHashMap<>();
    final Map<Long, Response.Account> accounts = new HashMap<>();
    final Map<TransferId, Response.LossBooking> bookings = new LinkedHashMap<>();
    final Map<Long, Submission> submissions = new HashMap<>();
    final ArrayDeque<Submission> resubmissions = new ArrayDeque<>();
    long timeMillis = 1_790_000_000_000L;
    /** How far the clock of shard 1 is ahead. */
    long leadMillis;
    long requestCount;
    long cutNumber;

    private final Random random;

    RecordedCluster(Random random) {
        this.random = random;
        for (int shard = 0; shard < SHARDING.getGroupCount(); shard++) {
            shards.add(new RecordedShard(this, random, shard));
        }
    }

    void submitWrite(Principal principal, Request write) {
        RecordedShard shard = shards.get(write.getShard(SHARDING));
        if (write instanceof CreateTransfer transfer && !transfer.attestation().isPresent() && random.nextInt(4) > 0
                && executeRead(new FindPayee(transfer.payee())) instanceof Response.Attestation attestation) {
            write = transfer.withAttestation(attestation);
        }
        submissions.put(++requestCount, new Submission(principal, write));
        boolean fromEndpoint = write instanceof SubmitVerdict && random.nextBoolean();
        shard.builder.addWrite(fromEndpoint ? CommandSink.NO_ORIGIN : shard.index, requestCount, principal,
                write instanceof CreateRefund refund ? addRefundTotal(refund) : write);
    }

    Response executeRead(Request read) {
        return shards.get(read.getShard(SHARDING)).executeRead(read);
    }

    /** Adds the current total, as the gateway does. */
    private CreateRefund addRefundTotal(CreateRefund refund) {
        Response total = shards.get(SHARDING.getShard(refund.account()))
                .executeRead(new GetRefundTotal(refund.account(), refund.original(), refund.originalFinishedAtMillis(), 0, true));
        return total instanceof Response.RefundTotal stored
                ? new CreateRefund(refund.account(), refund.key(), refund.payee(), refund.amount(), refund.original(),
                        refund.originalCapturedAmount(), refund.originalFinishedAtMillis(), stored, refund.timeoutMillis(), refund.reference(), refund.attributes())
                : refund;
    }

    /** Replaces {@code lost} with a shard that starts a generation without the last {@code lostEntryCount} entries. */
    RecordedShard recoverShard(RecordedShard lost, int lostEntryCount) {
        RecordedShard shard = new RecordedShard(this, random, lost.index);
        shards.set(lost.index, shard);
        transfers.keySet().removeIf(id -> id.shard() == lost.index);
        lost.log.subList(0, Math.max(Math.min(8, lost.log.size()), lost.log.size() - lostEntryCount)).forEach(logged -> {
            shard.events.addAll(logged.controlEvents());
            shard.applyEntry(logged.entry());
        });
        resubmissions.clear();
        lost.appliedRequestIds.removeAll(shard.appliedRequestIds);
        lost.appliedRequestIds.stream().map(submissions::get)
                .filter(submission -> submission.write() instanceof Request.KeyedWrite && random.nextInt(3) > 0)
                .forEach(lostSubmissions::add);
        LongStream.range(Math.max(1, requestCount - 120), requestCount).mapToObj(submissions::get)
                .filter(submission -> submission != null && submission.write() instanceof CreateTransferGroup)
                .forEach(groupsToRetry::add);
        // Only a forced recovery loses entries.
        shard.startTerm(Math.ceilDiv(Math.max(lost.term + 20_000, timeMillis), 128) * 128, lostEntryCount > 0);
        return shard;
    }
}
