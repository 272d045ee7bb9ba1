package io.sagaledger.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The targets of the updates that can lift a restriction or redirect payments.
 *
 * @param client one whose reads are confirmed
 */
record UpdateTargets(SagaledgerClient client) {
    private record Target<S>(
            Supplier<CompletableFuture<S>> reader,
            ToLongFunction<S> versionFunction,
            BiFunction<S, S, CompletableFuture<Boolean>> repetitionRule)
            implements ConditionalUpdate.Target<S> {
        @Override
        public CompletableFuture<S> readState() {
            return reader.get();
        }

        @Override
        public long getVersion(S state) {
            return versionFunction.applyAsLong(state);
        }

        @Override
        public CompletableFuture<Boolean> mayRepeat(S previous, S current) {
            return repetitionRule.apply(previous, current);
        }
    }

    /** A repeated freeze changes only the version, so only one update that changed the limits is known to be no freeze. */
    ConditionalUpdate.Target<Account> forUnfreeze(long id) {
        return forAccount(
                id,
                (previous, current) -> current.status() == Account.Status.OPEN
                        || (getVersion(current) == getVersion(previous) + 1
                                && !listLimits(previous).equals(listLimits(current))));
    }

    ConditionalUpdate.Target<Account> forLimits(long id, Account.Limits limits) {
        return forAccount(id, (previous, current) -> {
            Account.Limits present = current.limits();
            return present == null
                    || (isWithin(limits.perTransfer(), present.perTransfer())
                            && isWithin(limits.daily(), present.daily()))
                    || listLimits(previous).equals(listLimits(current));
        });
    }

    private ConditionalUpdate.Target<Account> forAccount(long id, BiPredicate<Account, Account> mayRepeat) {
        return new Target<>(
                () -> client.getAccount(id),
                UpdateTargets::getVersion,
                (previous, current) -> CompletableFuture.completedFuture(mayRepeat.test(previous, current)));
    }

    private static long getVersion(Account account) {
        return Objects.requireNonNull(account.version());
    }

    private static List<Account.@Nullable Limits> listLimits(Account account) {
        return Arrays.asList(getLimits(account.operatorControls()), getLimits(account.participantControls()));
    }

    private static Account.@Nullable Limits getLimits(Account.@Nullable Controls controls) {
        return controls == null ? null : controls.limits();
    }

    /** Null is unlimited. */
    private static boolean isWithin(@Nullable Long amount, @Nullable Long limit) {
        return limit == null || (amount != null && amount <= limit);
    }

    /** A missing alias has version 0, with which the retry of a deletion is still answered. */
    ConditionalUpdate.Target<Long> forAlias(Alias.Name alias) {
        return new Target<>(
                () -> replaceNotFound(client.lookupAlias(alias).thenApply(found -> (long) found.version()), 0L),
                Long::longValue,
                (previous, current) -> CompletableFuture.completedFuture(false));
    }

    /** {@code amount} is null for a removal. */
    ConditionalUpdate.Target<SettingsVersion> forCap(String participant, String currency, @Nullable Long amount) {
        return forSetting(() -> replaceNotFound(
                client.getCap(participant, currency).thenApply(cap -> isWithin(amount, cap.amount())), true));
    }

    /** An update whose {@code line} has only the participant's present values undoes nothing. */
    ConditionalUpdate.Target<SettingsVersion> forParticipant(ObjectNode line) {
        return forSetting(() -> client.listParticipants()
                .thenApply(
                        participants -> participants.stream().anyMatch(participant -> hasValues(participant, line))));
    }

    private static boolean hasValues(Participant.Summary participant, ObjectNode line) {
        JsonNode present = ApiJson.MAPPER.valueToTree(participant);
        ObjectNode expected =
                ApiJson.MAPPER.convertValue(line.deepCopy().without(List.of("op", "key")), ObjectNode.class);
        return expected.properties().stream().allMatch(field -> hasValue(participant, present, field));
    }

    /** The list has a BIC with its branch code, and null for quotas that are all unlimited. */
    private static boolean hasValue(
            Participant.Summary participant, JsonNode present, Map.Entry<String, JsonNode> field) {
        JsonNode value = field.getValue();
        return value.equals(present.get(field.getKey()))
                || (field.getKey().equals("bic") && present.path("bic").asText().equals(value.asText() + "XXX"))
                || (field.getKey().equals("quotas")
                        && QuotaTarget.getQuotas(participant)
                                .equals(ApiJson.MAPPER.convertValue(value, Participant.Quotas.class)));
    }

    /** Only a sign-off fails its condition. */
    ConditionalUpdate.Target<SettingsVersion> forSignOn() {
        return forSetting(() -> CompletableFuture.completedFuture(false));
    }

    private ConditionalUpdate.Target<SettingsVersion> forSetting(Supplier<CompletableFuture<Boolean>> mayRepeat) {
        return new Target<>(
                client::getSettingsVersion, SettingsVersion::version, (previous, current) -> mayRepeat.get());
    }

    private static <T> CompletableFuture<T> replaceNotFound(CompletableFuture<T> read, T replacement) {
        return read.exceptionally(failure -> {
            if (failure.getCause() instanceof SagaledgerException refusal && refusal.getStatus() == 404) {
                return replacement;
            }
            throw failure instanceof CompletionException wrapper ? wrapper : new CompletionException(failure);
        });
    }
}
