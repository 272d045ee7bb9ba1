package io.sagaledger.engine;

import com.carrotsearch.hppc.IntIntHashMap;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.machine.Principal;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One shard's copy of the settings. The control shard orders changes, broadcasts them and collects confirmations. */
final class ReplicatedSettings {
    private final MachineContext context;
    private final IntIntHashMap participantIdsByTokenId = new IntIntHashMap();
    private final BitSet approvingParticipantIds = new BitSet();
    private Settings settings = Settings.EMPTY;
    /** On the control shard, the version that each account shard has confirmed. */
    private long[] confirmedVersions;

    /** On the control shard, the participant id of every token ever created, revoked or not. */
    private final Map<Integer, Integer> issuedTokens = new TreeMap<>();

    /** Properties up to this version describe the machines of the cluster from whose backup this one was restored. */
    private long lastDiscardedVersion;

    ReplicatedSettings(MachineContext context) {
        this.context = context;
        confirmedVersions = new long[context.getSharding().shardCount()];
    }

    Settings getSettings() {
        return settings;
    }

    long getEnforcedVersion() {
        long enforcedVersion = settings.version();
        for (long version : confirmedVersions) {
            enforcedVersion = Math.min(enforcedVersion, version);
        }
        return enforcedVersion;
    }

    boolean isValid(Principal principal) {
        return principal.isOperator() || participantIdsByTokenId.get(principal.tokenId()) == principal.participantId();
    }

    boolean hasApprovalEndpoint(int participantId) {
        return approvingParticipantIds.get(participantId);
    }

    Settings.FeeSchedule getFeeSchedule(String currency) {
        return settings.fees().getOrDefault(currency, Saga.NO_FEE);
    }

    /** Applies the operator's write on the control shard. */
    Response applyWrite(Request.SettingsWrite write) {
        Response.Problem problem = SettingsChanges.validateWrite(settings, issuedTokens, write);
        if (problem != null) {
            return problem;
        }
        installSettings(SettingsChanges.applyWrite(settings, write));
        settings.tokens().values().forEach(token -> issuedTokens.put(token.tokenId(), token.participantId()));
        context.broadcastMessage(new Message.SettingsChange(write));
        return new Response.CurrentSettings(settings);
    }

    /** Applies the control shard's change on an account shard. */
    void applyChange(Request.SettingsWrite write) {
        installSettings(SettingsChanges.applyWrite(settings, write));
        context.sendMessage(
                context.getSharding().getControlShard(), new Message.SettingsConfirmation(settings.version()));
    }

    void applyConfirmation(int sourceShard, long version) {
        confirmedVersions[sourceShard] = version;
        context.getStateHash().add(sourceShard, version);
    }

    void discardProperties(long lastVersion) {
        lastDiscardedVersion = lastVersion;
        installSettings(settings);
    }

    SnapshotPart takeSnapshot() {
        Settings capturedSettings = settings;
        long[] capturedVersions = confirmedVersions.clone();
        long capturedDiscardedVersion = lastDiscardedVersion;
        List<Principal> capturedTokens = issuedTokens.entrySet().stream()
                .map(token -> new Principal(token.getValue(), token.getKey()))
                .toList();
        return chunks -> {
            ByteWriter writer = new ByteWriter();
            capturedSettings.writeTo(writer);
            writer.writeVarLongs(capturedVersions);
            writer.writeVarLong(capturedDiscardedVersion);
            writer.writeList(capturedTokens, Principal::writeTo);
            chunks.writeLargeItem(writer);
        };
    }

    void restore(ChunkReader chunks) {
        ByteReader reader = chunks.readLargeItem();
        installSettings(Settings.readFrom(reader));
        confirmedVersions = reader.readVarLongs();
        lastDiscardedVersion = reader.readVarLong();
        reader.readList(Principal::readFrom).forEach(token -> issuedTokens.put(token.tokenId(), token.participantId()));
    }

    private void installSettings(Settings newSettings) {
        settings = newSettings.version() <= lastDiscardedVersion
                ? SettingsChanges.removeProperties(newSettings)
                : newSettings;
        participantIdsByTokenId.clear();
        for (Principal token : settings.tokens().values()) {
            participantIdsByTokenId.put(token.tokenId(), token.participantId());
        }
        for (Settings.Participant participant : settings.participants().values()) {
            approvingParticipantIds.set(participant.id(), participant.approvalUrl() != null);
        }
    }
}
