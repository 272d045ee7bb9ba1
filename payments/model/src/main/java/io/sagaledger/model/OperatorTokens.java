package io.sagaledger.model;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Principal;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The operators' tokens. Revoked ones remain, so that a repeated revocation differs from one with a wrong id. */
public record OperatorTokens(PSortedMap<Integer, Token> byId) {
    /** The holder of the token of {@code init}, whose hash is in each node's configuration. */
    public static final Principal INITIAL_PRINCIPAL = new Principal(0, 1);

    public static final OperatorTokens INITIAL = new OperatorTokens(
            TreePMap.singleton(INITIAL_PRINCIPAL.tokenId(), new Token("init", OperatorRole.ADMIN, "", false)));

    /** {@code hash} is the result of {@link Tokens#hashToken}, or empty for a revoked token and that of {@code init}. */
    public record Token(String name, OperatorRole role, String hash, boolean revoked) {}

    /** Returns the holder of the valid token with {@code hash}, or null. */
    public @Nullable Principal findPrincipal(String hash) {
        return byId.entrySet().stream()
                .filter(entry ->
                        !entry.getValue().revoked() && entry.getValue().hash().equals(hash))
                .map(entry -> new Principal(0, entry.getKey()))
                .findFirst()
                .orElse(null);
    }

    /**
     * Like {@link #findPrincipal}, for the requests of a caller. A lost generation whose clocks were ahead can have issued the id of a token that
     * follows a recovery, so from level 4 its holder also presents a checksum of {@code hash}.
     */
    public @Nullable Principal findCaller(String hash, int featureLevel) {
        Principal holder = findPrincipal(hash);
        return holder == null
                        || featureLevel < FeatureLevel.LEVEL_4
                        || holder.tokenId() < Settings.FIRST_RECOVERED_VERSION
                ? holder
                : new Principal(0, holder.tokenId(), computeChecksum(hash));
    }

    private static int computeChecksum(String hash) {
        return Math.max(1, Hashing.komihash5_0().hashCharsToInt(hash) >>> 1);
    }

    /** Returns null if the token of {@code operator} is revoked or unknown. The cluster's own requests have no token. */
    public @Nullable OperatorRole findRole(Principal operator) {
        if (operator.equals(Principal.OPERATOR)) {
            return OperatorRole.ADMIN;
        }
        Token token = byId.get(operator.tokenId());
        if (token == null || token.revoked()) {
            return null;
        }
        return operator.tokenChecksum() == 0 || operator.tokenChecksum() == computeChecksum(token.hash())
                ? token.role()
                : null;
    }

    /** Returns why {@code operator} may not do what needs {@code requiredRole}, or null. */
    public Response.@Nullable Problem checkRole(Principal operator, OperatorRole requiredRole) {
        OperatorRole role = findRole(operator);
        if (role == null) {
            return Problems.createTokenRevoked(operator);
        }
        return role.includes(requiredRole)
                ? null
                : new Response.Problem(
                        ErrorCode.FORBIDDEN,
                        "the token has role=%s, and the request needs role=%s"
                                .formatted(role.getApiName(), requiredRole.getApiName()));
    }

    /** Returns the ids of the valid tokens that satisfy {@code filter}, in ascending order. */
    public List<Integer> listValidIds(Predicate<Token> filter) {
        return byId.entrySet().stream()
                .filter(entry -> !entry.getValue().revoked() && filter.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    public OperatorTokens withToken(int id, Token token) {
        return new OperatorTokens(byId.plus(id, token));
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(byId.size());
        byId.forEach((id, token) -> {
            writer.writeVarLong(id);
            writer.writeString(token.name());
            writer.writeCode(token.role());
            writer.writeString(token.hash());
            writer.writeBoolean(token.revoked());
        });
    }

    static OperatorTokens readFrom(ByteReader reader) {
        PSortedMap<Integer, Token> byId = TreePMap.empty();
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            byId = byId.plus(
                    reader.readVarInt(),
                    new Token(
                            reader.readString(),
                            reader.readCode(OperatorRole.CODES),
                            reader.readString(),
                            reader.readBoolean()));
        }
        return new OperatorTokens(byId);
    }
}
