package io.sagaledger.engine.handler;

import io.sagaledger.engine.state.MachineState;
import io.sagaledger.ledger.Ledger;
import io.sagaledger.model.Response;
import io.sagaledger.model.Response.KeyMatchPage;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.SearchKey;
import io.sagaledger.replica.machine.ApplyResult;
import io.sagaledger.replica.machine.HistoryReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Executes one shard's part of a page of {@link SearchKey}. */
final class KeySearch {
    private record Candidate(long position, long account, Function<HistoryReader, @Nullable TransferId> lookup) {}

    private final MachineState state;
    private final KeyLookup keys;

    KeySearch(MachineState state, KeyLookup keys) {
        this.state = state;
        this.keys = keys;
    }

    ApplyResult searchKey(Caller caller, SearchKey request) {
        Settings settings = state.settings.getSettings();
        String name = request.participant();
        Response.Problem problem =
                name == null ? null : Authorizer.checkParticipant(settings, caller.principal(), name);
        if (problem != null) {
            return new ApplyResult.Ready(problem);
        }
        int participantId = name == null
                ? Ledger.ALL_PARTICIPANTS
                : settings.getParticipant(name).id();
        // No budget counts the candidates, so they are listed only when it is this search's turn.
        return new ApplyResult.BulkRead(
                caller.principal().participantId(),
                new ApplyResult.GenerationRead(_ -> preparePage(request, participantId)));
    }

    private ApplyResult.Deferred preparePage(SearchKey request, int participantId) {
        List<Candidate> candidates = new ArrayList<>();
        int nextIndex = state.ledger.scanAccounts(
                participantId,
                request.firstIndex(),
                SearchKey.MAX_ACCOUNTS_PER_SHARD,
                (account, index) -> candidates.add(new Candidate(
                        computePosition(index),
                        account.getId(),
                        keys.prepareIdLookup(
                                new FindTransfer(account.getId(), request.key(), request.confirmed(), false)))));
        long nextCursor = nextIndex < 0 ? 0 : computePosition(nextIndex);
        return new ApplyResult.Deferred(reader -> new ApplyResult.Ready(readPage(reader, candidates, nextCursor)));
    }

    private static KeyMatchPage readPage(HistoryReader reader, List<Candidate> candidates, long nextCursor) {
        List<KeyMatchPage.Match> matches = new ArrayList<>();
        for (Candidate candidate : candidates) {
            if (matches.size() == SearchKey.MAX_MATCHES_PER_SHARD) {
                return new KeyMatchPage(matches, candidate.position());
            }
            TransferId id = candidate.lookup().apply(reader);
            if (id != null) {
                matches.add(new KeyMatchPage.Match(candidate.position(), candidate.account(), id));
            }
        }
        return new KeyMatchPage(matches, nextCursor);
    }

    private long computePosition(int index) {
        return SearchKey.computePosition(
                state.context.getShard(), index, state.context.getSharding().shardCount());
    }
}
