package io.sagaledger.client;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The quotas that one update derives its values from. They are read after the version, so that the condition covers them. */
final class QuotaTarget implements ConditionalUpdate.Target<QuotaTarget.State> {
    record State(long version, Participant.Quotas quotas) {}

    private static final Participant.Quotas UNLIMITED = new Participant.Quotas(null, null);

    private final SagaledgerClient client;
    private final String name;
    private final UnaryOperator<Participant.Quotas> change;
    private volatile Participant.Quotas lastQuotas = UNLIMITED;

    /** The reads of {@code client} must be confirmed. */
    QuotaTarget(SagaledgerClient client, String name, UnaryOperator<Participant.Quotas> change) {
        this.client = client;
        this.name = name;
        this.change = change;
    }

    static Participant.Quotas getQuotas(Participant.Summary participant) {
        return Objects.requireNonNullElse(participant.quotas(), UNLIMITED);
    }

    /** Returns the changed result of the last read. */
    Participant.Quotas getUpdatedQuotas() {
        return change.apply(lastQuotas);
    }

    CompletableFuture<Participant.Quotas> readQuotas() {
        return client.listParticipants().thenApply(participants -> {
            lastQuotas = participants.stream()
                    .filter(participant -> participant.name().equals(name))
                    .findFirst()
                    .map(QuotaTarget::getQuotas)
                    .orElse(UNLIMITED);
            return lastQuotas;
        });
    }

    @Override
    public CompletableFuture<State> readState() {
        return client.getSettingsVersion()
                .thenCompose(settings -> readQuotas().thenApply(quotas -> new State(settings.version(), quotas)));
    }

    @Override
    public long getVersion(State state) {
        return state.version();
    }

    /** An update that has changed no value may have repeated a restriction. */
    @Override
    public CompletableFuture<Boolean> mayRepeat(State previous, State current) {
        Participant.Quotas updated = change.apply(current.quotas());
        boolean keepsChanges = Stream.<Function<Participant.Quotas, @Nullable Long>>of(
                        Participant.Quotas::accounts, Participant.Quotas::openSagas, Participant.Quotas::aliases)
                .allMatch(quota -> Objects.equals(quota.apply(current.quotas()), quota.apply(previous.quotas()))
                        || Objects.equals(quota.apply(current.quotas()), quota.apply(updated)));
        return CompletableFuture.completedFuture(updated.equals(current.quotas())
                || (keepsChanges && !previous.quotas().equals(current.quotas())));
    }
}
