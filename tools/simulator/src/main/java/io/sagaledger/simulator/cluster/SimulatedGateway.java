package io.sagaledger.simulator.cluster;

import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.api.RowOperation;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.replica.machine.Principal;
import io.sagaledger.simulator.runtime.Randoms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Attaches attestations to requests. It leaves the lookup to the worker, as the API threads do, or omits the attestation, or takes any that
 * any site has got before, because no rule may depend on an attestation's age.
 */
public final class SimulatedGateway {
    private enum Source {
        NONE,
        /** The production code of the worker. */
        WORKER,
        LOOKUP,
        NEWEST,
        ANY
    }

    private final SplittableRandom random;
    private final List<Source> weightedSources = new ArrayList<>(List.of(Source.WORKER, Source.LOOKUP));
    private final Map<Long, SequencedSet<Response.Attestation>> attestationsByAccount = new HashMap<>();

    public SimulatedGateway(SplittableRandom random) {
        this.random = random;
        for (Source source : Source.values()) {
            weightedSources.addAll(Collections.nCopies(random.nextInt(4), source));
        }
    }

    /** A transfer that has an attestation keeps it. */
    public void submitRequest(NodeProcess process, Principal principal, Request request, Consumer<Response> callback) {
        Source source = Randoms.chooseElement(random, weightedSources);
        if (source == Source.WORKER && request instanceof RowOperation) {
            process.submitRow(principal, request, callback);
        } else if (request instanceof CreateTransfer transfer
                && !transfer.attestation().isPresent()
                && transfer.payee() != 0
                && !transfer.needsResolution()) {
            selectAttestation(
                    source,
                    process,
                    transfer.payee(),
                    attestation -> process.submitRequest(principal, transfer.withAttestation(attestation), callback));
        } else {
            process.submitRequest(principal, request, callback);
        }
    }

    private void selectAttestation(
            Source source, NodeProcess process, long payee, Consumer<Response.Attestation> callback) {
        List<Response.Attestation> known = listAttestations(payee);
        if (source == Source.NONE) {
            callback.accept(Response.Attestation.NONE);
        } else if (source == Source.LOOKUP || known.isEmpty()) {
            lookUpPayee(process, payee, callback);
        } else {
            callback.accept(source == Source.NEWEST ? known.getLast() : Randoms.chooseElement(random, known));
        }
    }

    /** Asks the replica nearest to {@code process}, and keeps its attestation. */
    public void lookUpPayee(NodeProcess process, long payee, Consumer<Response.Attestation> callback) {
        process.submitRequest(Principal.OPERATOR, new FindPayee(payee), response -> {
            Response.Attestation attestation =
                    response instanceof Response.Attestation result ? result : Response.Attestation.NONE;
            if (attestation.isPresent()) {
                attestationsByAccount
                        .computeIfAbsent(payee, _ -> new LinkedHashSet<>())
                        .add(attestation);
            }
            callback.accept(attestation);
        });
    }

    /** Returns the distinct attestations of {@code payee} so far, the oldest first. */
    public List<Response.Attestation> listAttestations(long payee) {
        return List.copyOf(attestationsByAccount.getOrDefault(payee, new LinkedHashSet<>()));
    }
}
