package io.sagaledger.settings;

import com.carrotsearch.hppc.IntHashSet;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.IntObjectHashMap;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.SnapshotPart;
import io.sagaledger.model.ApprovalRole;
import io.sagaledger.model.OperatorRole;
import io.sagaledger.model.OperatorTokens;
import io.sagaledger.model.ParticipantStatus;
import io.sagaledger.model.Problems;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.ReplayGuard;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.settings.RevokeToken;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One shard's copy of the settings. The control shard orders changes, broadcasts them and collects confirmations. */
public final class ReplicatedSettings {
    /** Limits the average rate of changes after a recovery. The ids that derive from versions wrap around after 4.2 years. */
    private static final long VERSIONS_PER_SECOND = 16;

    /** A greater lead means that a clock was set back, and waiting for it would block revocations. */
    private static final long MAX_AWAITED_VERSION_COUNT = 2 * VERSIONS_PER_SECOND;

    /** Only a jump advances the enforced version further at once, and no write waits for a skipped version. */
    private static final int MAX_NOTIFIED_VERSION_COUNT = 4_096;

    private final SettingsOutputs outputs;
    private final IntIntHashMap participantIdsByTokenId = new IntIntHashMap();
    private final IntHashSet participantIds = new IntHashSet();
    private final IntHashSet approvingParticipantIds = new IntHashSet();
    private final IntHashSet creditApprovingParticipantIds = new IntHashSet();
    private final IntObjectHashMap<Settings.Participant> participantsWithQuotas = new IntObjectHashMap<>();
    private final IntHashSet suspendedParticipantIds = new IntHashSet();
    private final IntHashSet signedOffParticipantIds = new IntHashSet();
    private Settings settings = Settings.EMPTY;

    /** On the control shard, the version that each account shard has confirmed. */
    private long[] confirmedVersions;

    /** On the control shard, the participant id of every token ever created, revoked or not. */
    private final Map<Integer, Integer> issuedTokens = new TreeMap<>();

    /** Properties and operators' tokens up to this version belong to the cluster from whose backup this one was restored. */
    private long lastDiscardedVersion;

    /** On the control shard, the version to which a new generation must still jump, or 0. */
    private long pendingVersion;

    public ReplicatedSettings(int shardCount, SettingsOutputs outputs) {
        this.outputs = outputs;
        confirmedVersions = new long[shardCount];
    }

    /** Returns the same instance until the settings change. */
    public Settings getSettings() {
        return settings;
    }

    /** Returns, on the control shard, the greatest version that every shard has confirmed. */
    public long getEnforcedVersion() {
        return Arrays.stream(confirmedVersions).reduce(settings.version(), Math::min);
    }

    /** Returns why the token of {@code principal} may not submit {@code request}, or null. */
    public Response.@Nullable Problem checkToken(Principal principal, Request request) {
        if (principal.isOperator()) {
            return settings.operatorTokens()
                    .checkRole(principal, request.getWorkClass().isWrite() ? OperatorRole.ADMIN : OperatorRole.VIEWER);
        }
        return participantIdsByTokenId.get(principal.tokenId()) == principal.participantId()
                ? null
                : Problems.createTokenRevoked(principal);
    }

    /** Returns whether the participant is asked in {@code role}, by push or by pull. */
    public boolean hasApprovalEndpoint(ApprovalRole role, int participantId) {
        return getApprovingIds(role).contains(participantId);
    }

    private IntHashSet getApprovingIds(ApprovalRole role) {
        return role == ApprovalRole.PAYER ? approvingParticipantIds : creditApprovingParticipantIds;
    }

    public Settings.@Nullable Participant findParticipantWithQuotas(int participantId) {
        return participantsWithQuotas.get(participantId);
    }

    /** Returns whether these settings describe {@code participantId}. They always describe the operator. */
    public boolean isKnownParticipant(int participantId) {
        return participantId == Principal.OPERATOR.participantId() || participantIds.contains(participantId);
    }

    public boolean isSuspended(int participantId) {
        return suspendedParticipantIds.contains(participantId);
    }

    public boolean isSignedOff(int participantId) {
        return signedOffParticipantIds.contains(participantId);
    }

    public Settings.FeeSchedule getFeeSchedule(String currency) {
        Settings.FeeSchedule schedule = settings.fees().get(currency);
        return schedule == null ? Settings.FeeSchedule.NONE : schedule;
    }

    /** Applies the operator's write on the control shard. Returns null, without a change, if the write must wait for the clock. */
    public @Nullable Response applyWrite(Request.SettingsWrite write, long timeMillis) {
        Response.Problem problem = write.findProblem(settings, issuedTokens);
        if (problem != null) {
            return problem;
        }
        // A restored cluster has no reconciliation whose end would apply the jump.
        applyVersionJump();
        skipIssuedIds();
        long leadVersionCount = settings.version() + 1 - getMaxVersion(timeMillis);
        if (leadVersionCount > 0 && leadVersionCount <= MAX_AWAITED_VERSION_COUNT) {
            return null;
        }
        Retention previousRetention = Objects.requireNonNullElse(settings.retention(), Retention.DEFAULT);
        changeSettings(write);
        Settings excerpt = write.selectExcerpt(settings);
        excerpt.tokens().values().forEach(token -> issuedTokens.put(token.tokenId(), token.participantId()));
        if (updateReplayGuard(previousRetention, timeMillis)) {
            // The guard depends on this shard's time, which the write does not carry.
            outputs.broadcastSnapshot(settings);
        } else {
            outputs.broadcastChange(write);
        }
        return new Response.SettingsExcerpt(excerpt);
    }

    /** Returns whether the change from {@code previous} has changed the {@link ReplayGuard}. */
    private boolean updateReplayGuard(Retention previous, long timeMillis) {
        Retention retention = settings.retention();
        if (retention == null
                || retention.keyHours() == previous.keyHours()
                || outputs.getFeatureLevel() < FeatureLevel.LEVEL_5) {
            return false;
        }
        boolean hasBic = settings.participants().values().stream()
                .anyMatch(participant -> participant.delivery().bic() != null);
        ReplayGuard guard =
                retention.replayGuard().recordChange(previous.keyHours(), retention.keyHours(), timeMillis, hasBic);
        if (guard.equals(retention.replayGuard())) {
            return false;
        }
        replaceSettings(settings.withRetention(retention.withReplayGuard(guard)));
        return true;
    }

    /** Applies the control shard's change on an account shard. */
    public void applyChange(Request.SettingsWrite write) {
        changeSettings(write);
        outputs.sendConfirmation(settings.version());
    }

    /** Applies the control shard's whole settings on an account shard. */
    public void applySnapshot(Settings snapshot) {
        replaceSettings(snapshot);
        outputs.sendConfirmation(settings.version());
    }

    /** Adopts, on the control shard and under a new version, an account shard's settings if they have lost changes. Returns whether it did. */
    public boolean recoverSettings(Settings copy) {
        if (copy.version() < settings.version() || copy.equals(settings)) {
            return false;
        }
        replaceSettings(copy.withVersion(copy.version() + 1));
        settings.tokens().values().forEach(token -> issuedTokens.put(token.tokenId(), token.participantId()));
        return true;
    }

    /**
     * Plans a jump beyond the lost versions, and so beyond their participant and token ids. It waits for the other shards' copies,
     * which {@link #recoverSettings} compares by version. No version is issued before its time, so this holds however many generations were lost.
     */
    public void scheduleVersionJump(long timeMillis) {
        pendingVersion = getMaxVersion(timeMillis);
    }

    /** Applies the planned jump, if any. Every copy and cache of the settings is then older, and is replaced. */
    public void applyVersionJump() {
        if (pendingVersion > 0) {
            // A cluster that was created at level 4 has finalized none, and new ids depend on the level in the
            // settings.
            if (outputs.getFeatureLevel() >= FeatureLevel.LEVEL_4) {
                settings = settings.withFeatureLevel(Math.max(settings.featureLevel(), FeatureLevel.LEVEL_4));
            }
            jumpToVersion(Math.max(settings.version() + 1, pendingVersion));
            pendingVersion = 0;
        }
    }

    private static long getMaxVersion(long timeMillis) {
        return Settings.FIRST_RECOVERED_VERSION + timeMillis * VERSIONS_PER_SECOND / TimeUnit.SECONDS.toMillis(1);
    }

    /** Has an effect only after the ids have wrapped around. */
    private void skipIssuedIds() {
        long nextVersion = settings.version() + 1;
        while (issuedTokens.containsKey(Settings.toId(nextVersion))
                || settings.participantsById().containsKey(Settings.toId(nextVersion))) {
            nextVersion++;
        }
        if (nextVersion > settings.version() + 1) {
            jumpToVersion(nextVersion - 1);
        }
    }

    private void jumpToVersion(long version) {
        // A shard that has lost confirmed changes gets the whole settings when its channel is reset, before any jump
        // that it applies.
        boolean isConfirmed = getEnforcedVersion() == settings.version();
        replaceSettings(settings.withVersion(version));
        if (isConfirmed) {
            outputs.broadcastVersionJump(settings);
        } else {
            outputs.broadcastSnapshot(settings);
        }
    }

    private void replaceSettings(Settings replacement) {
        setSettings(SettingsCache.SHARED.internSettings(replacement));
        participantIdsByTokenId.clear();
        participantIds.clear();
        approvingParticipantIds.clear();
        creditApprovingParticipantIds.clear();
        participantsWithQuotas.clear();
        suspendedParticipantIds.clear();
        signedOffParticipantIds.clear();
        indexSettings(settings);
        hashSettings();
    }

    public void applyConfirmation(int sourceShard, long version) {
        long previousVersion = getEnforcedVersion();
        confirmedVersions[sourceShard] = version;
        hashValue(sourceShard, writer -> writer.writeVarLong(version));
        long enforcedVersion = getEnforcedVersion();
        long lastEarlyVersion = Math.min(enforcedVersion, previousVersion + MAX_NOTIFIED_VERSION_COUNT);
        LongStream.rangeClosed(previousVersion + 1, lastEarlyVersion).forEach(outputs::onVersionEnforced);
        // One confirmation can cover a jump and the changes that followed it.
        LongStream.rangeClosed(
                        Math.max(lastEarlyVersion, enforcedVersion - MAX_NOTIFIED_VERSION_COUNT) + 1, enforcedVersion)
                .forEach(outputs::onVersionEnforced);
    }

    /** Adds all of the settings to the state hash. */
    public void hashSettings() {
        hashValue(settings.version(), settings::writeTo);
    }

    /** Discards the properties and the operators' tokens set up to version {@code lastVersion}, including those still in a channel. */
    public void discardProperties(long lastVersion) {
        lastDiscardedVersion = lastVersion;
        setSettings(settings);
    }

    /** Replaces the retention without a new version. Only a restore, which edits every shard alike, may do so. */
    public void replaceRetention(Retention retention) {
        setSettings(settings.withRetention(retention));
    }

    private void changeSettings(Request.SettingsWrite write) {
        setSettings(SettingsCache.SHARED.applyWrite(settings, write));
        hashValue(settings.version(), write::writeTo);
        if (write instanceof RevokeToken revocation) {
            participantIdsByTokenId.remove(revocation.tokenId());
        } else {
            // The excerpt has what the write added.
            indexSettings(write.selectExcerpt(settings));
        }
    }

    private void setSettings(Settings newSettings) {
        boolean discard = newSettings.version() <= lastDiscardedVersion
                && !(newSettings.properties().isEmpty()
                        && newSettings.operatorTokens().equals(OperatorTokens.INITIAL));
        settings =
                discard ? newSettings.withProperties(Map.of()).withOperatorTokens(OperatorTokens.INITIAL) : newSettings;
    }

    private void indexSettings(Settings part) {
        part.tokens().values().forEach(token -> participantIdsByTokenId.put(token.tokenId(), token.participantId()));
        for (Settings.Participant participant : part.participants().values()) {
            participantIds.add(participant.id());
            for (ApprovalRole role : ApprovalRole.values()) {
                setMembership(getApprovingIds(role), participant.id(), participant.approvesRole(role));
            }
            setMembership(
                    suspendedParticipantIds,
                    participant.id(),
                    participant.controls().status() == ParticipantStatus.SUSPENDED);
            setMembership(
                    signedOffParticipantIds,
                    participant.id(),
                    !participant.delivery().available());
            if (participant.quotas().equals(Quotas.NONE)) {
                participantsWithQuotas.remove(participant.id());
            } else {
                participantsWithQuotas.put(participant.id(), participant);
            }
        }
    }

    private static void setMembership(IntHashSet ids, int id, boolean member) {
        if (member) {
            ids.add(id);
        } else {
            ids.remove(id);
        }
    }

    private void hashValue(long position, Consumer<ByteWriter> encoder) {
        ByteWriter bytes = new ByteWriter();
        encoder.accept(bytes);
        outputs.hashChange(position, bytes);
    }

    public SnapshotPart takeSnapshot() {
        Settings capturedSettings = settings;
        long[] capturedVersions = confirmedVersions.clone();
        long capturedDiscardedVersion = lastDiscardedVersion;
        long capturedPendingVersion = pendingVersion;
        List<Principal> capturedTokens = issuedTokens.entrySet().stream()
                .map(token -> new Principal(token.getValue(), token.getKey()))
                .toList();
        return chunks -> {
            ByteWriter writer = new ByteWriter();
            capturedSettings.writeTo(writer);
            writer.writeVarLongs(capturedVersions);
            writer.writeVarLong(capturedDiscardedVersion);
            writer.writeList(capturedTokens, Principal::writeTo);
            // Levels 1 and 2 have no jumps, and their item ends here.
            if (capturedPendingVersion > 0) {
                writer.writeVarLong(capturedPendingVersion);
            }
            chunks.writeLargeItem(writer);
        };
    }

    /** Loads a snapshot whose settings {@code settingsDecoder} reads. */
    public void restore(ChunkReader chunks, Function<ByteReader, Settings> settingsDecoder) {
        ByteReader reader = chunks.readLargeItem();
        settings = SettingsCache.SHARED.internSettings(settingsDecoder.apply(reader));
        indexSettings(settings);
        confirmedVersions = reader.readVarLongs();
        lastDiscardedVersion = reader.readVarLong();
        reader.readList(Principal::readFrom).forEach(token -> issuedTokens.put(token.tokenId(), token.participantId()));
        pendingVersion = reader.hasRemaining() ? reader.readVarLong() : 0;
    }
}
