package io.sagaledger.engine;

import io.sagaledger.ledger.Money;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.replica.machine.Principal;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The pure functions by which every shard derives the same settings from the same sequence of writes. */
final class SettingsChanges {
    private SettingsChanges() {}

    /** Returns why {@code write} cannot be applied to {@code settings}, or null if it can. */
    static Response.@Nullable Problem validateWrite(
            Settings settings, Map<Integer, Integer> issuedTokens, Request.SettingsWrite write) {
        return switch (write) {
            case Request.PutParticipant _ -> null;
            case Request.CreateToken create ->
                settings.participants().containsKey(create.participant())
                        ? null
                        : Problems.createParticipantNotFound(create.participant());
            case Request.RevokeToken revoke -> validateRevocation(settings, issuedTokens, revoke);
            case Request.PutFee put -> validateSchedule(put.schedule());
            case Request.PutProperty put -> validateProperty(settings, put);
        };
    }

    /** Returns the next version of {@code settings}. A new token's id is that version. */
    static Settings applyWrite(Settings settings, Request.SettingsWrite write) {
        long version = settings.version() + 1;
        Map<String, Settings.Participant> participants = new TreeMap<>(settings.participants());
        Map<String, Principal> tokens = new TreeMap<>(settings.tokens());
        Map<String, Settings.FeeSchedule> fees = new TreeMap<>(settings.fees());
        Map<String, String> properties = new TreeMap<>(settings.properties());
        switch (write) {
            case Request.PutParticipant put -> participants.put(put.name(), mergeParticipant(settings, put));
            case Request.CreateToken create ->
                tokens.putIfAbsent(
                        create.tokenHash(),
                        new Principal(getParticipantId(settings, create.participant()), Math.toIntExact(version)));
            case Request.RevokeToken revoke ->
                tokens.values().removeIf(principal -> principal.tokenId() == revoke.tokenId());
            case Request.PutFee put -> fees.put(put.currency(), put.schedule());
            case Request.PutProperty put -> properties.put(put.name(), put.value());
        }
        return new Settings(
                version, copyInOrder(participants), copyInOrder(tokens), copyInOrder(fees), copyInOrder(properties));
    }

    static Settings removeProperties(Settings settings) {
        return new Settings(settings.version(), settings.participants(), settings.tokens(), settings.fees(), Map.of());
    }

    private static Settings.Participant mergeParticipant(Settings settings, Request.PutParticipant put) {
        Settings.Participant existing = settings.participants().get(put.name());
        return existing == null
                ? new Settings.Participant(
                        settings.participants().size() + 1, put.name(), put.approvalUrl(), put.signingSecret())
                : new Settings.Participant(existing.id(), put.name(), put.approvalUrl(), existing.signingSecret());
    }

    /** Accepts an id that is already revoked, so that a retry also waits until every shard enforces the revocation. */
    private static Response.@Nullable Problem validateRevocation(
            Settings settings, Map<Integer, Integer> issuedTokens, Request.RevokeToken revoke) {
        Settings.Participant participant = settings.participants().get(revoke.participant());
        if (participant == null) {
            return Problems.createParticipantNotFound(revoke.participant());
        }
        if (!Objects.equals(issuedTokens.get(revoke.tokenId()), participant.id())) {
            return new Response.Problem(
                    ErrorCode.TOKEN_NOT_FOUND,
                    "participant=%s has no token with id=%d".formatted(revoke.participant(), revoke.tokenId()));
        }
        return null;
    }

    private static Response.@Nullable Problem validateSchedule(Settings.FeeSchedule schedule) {
        boolean validFixed = schedule.fixed() >= 0 && schedule.fixed() <= Money.MAX_AMOUNT;
        if (validFixed && schedule.basisPoints() >= 0 && schedule.basisPoints() <= Money.BASIS_POINTS_PER_UNIT) {
            return null;
        }
        return Response.Problem.ofInvalidField(
                validFixed ? "basis_points" : "fixed",
                "fixed=%d must be from 0 to %d and basis_points=%d from 0 to %d"
                        .formatted(
                                schedule.fixed(),
                                Money.MAX_AMOUNT,
                                schedule.basisPoints(),
                                Money.BASIS_POINTS_PER_UNIT));
    }

    private static Response.@Nullable Problem validateProperty(Settings settings, Request.PutProperty put) {
        String value = settings.properties().get(put.name());
        if (Objects.equals(value, put.expectedValue())) {
            return null;
        }
        return new Response.Problem(
                ErrorCode.CONFLICT,
                "property name=%s has value=%s, expected %s".formatted(put.name(), value, put.expectedValue()));
    }

    private static int getParticipantId(Settings settings, String name) {
        return Objects.requireNonNull(settings.participants().get(name)).id();
    }

    /** Unlike {@link Map#copyOf}, keeps an iteration order that is equal in every process. */
    private static <V> Map<String, V> copyInOrder(Map<String, V> map) {
        return Collections.unmodifiableMap(new LinkedHashMap<>(map));
    }
}
