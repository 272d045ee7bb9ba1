package io.sagaledger.model.operation.alias;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.AliasNormalizer;
import io.sagaledger.model.AliasType;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.View;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.operation.account.GetAccountProfile;
import io.sagaledger.model.operation.cluster.GetStatus;
import io.sagaledger.replica.machine.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The forms under which a request's alias can be stored, in the order of {@link AliasNormalizer#listValues}. Nearly every alias has one. */
public record AliasForms(List<ParsedAlias> forms) {
    static AliasForms parseFields(RequestFields fields) {
        return parseFields(fields, Field.TYPE, Field.VALUE);
    }

    public static AliasForms parseFields(RequestFields fields, Field typeField, Field valueField) {
        AliasType type = switch (fields.getString(typeField)) {
            case "iban" -> AliasType.IBAN;
            case "phone" -> AliasType.PHONE;
            case "email" -> AliasType.EMAIL;
            default -> throw fields.createInvalidField(typeField, "must be iban, phone or email");
        };
        String spelling = fields.getText(valueField, 1, AliasNormalizer.MAX_LENGTH);
        List<String> values;
        try {
            values = AliasNormalizer.listValues(type, spelling);
        } catch (IllegalArgumentException exception) {
            throw fields.createInvalidField(valueField, Objects.requireNonNull(exception.getMessage()));
        }
        List<ParsedAlias> forms = new ArrayList<>(values.size());
        for (String value : values) {
            forms.add(new ParsedAlias(fields.getAliasHasher().hashAlias(type, value), value));
        }
        return new AliasForms(forms);
    }

    /** Submits the request of {@code factory} for each enabled form until one exists, and ends {@code call} with the result. */
    void submitToExisting(RouteCall call, Function<AliasHash, Request.ForAlias> factory) {
        if (forms.size() == 1) {
            submitToAny(forms, call, factory);
            return;
        }
        answerRetry(
                call,
                factory,
                () -> readFinalization(
                        call,
                        isFinalized -> submitToAny(
                                isFinalized ? listDistinctForms() : List.of(forms.getFirst()), call, factory)));
    }

    private static void submitToAny(
            List<ParsedAlias> candidates, RouteCall call, Function<AliasHash, Request.ForAlias> factory) {
        submitUntilFound(
                candidates,
                form -> factory.apply(form.hash()),
                call,
                (form, response) -> sendResponse(form, response, call));
    }

    private static void sendResponse(ParsedAlias form, Response response, RouteCall call) {
        call.sendView(
                response instanceof Response.Alias alias ? new View.AliasWithValue(alias, form.value()) : response);
    }

    /** Submits a creation to the form that exists, which refuses it, or else to the form of the cluster's feature level. */
    void submitCreation(RouteCall call, Function<AliasHash, Request.ForAlias> factory) {
        if (forms.size() == 1) {
            submitToAny(forms, call, factory);
            return;
        }
        answerRetry(
                call,
                factory,
                () -> findExisting(call, existing -> {
                    if (existing != null) {
                        submitToAny(List.of(existing), call, factory);
                    } else {
                        readFinalization(
                                call,
                                isFinalized -> submitToAny(
                                        List.of(isFinalized ? forms.getLast() : forms.getFirst()), call, factory));
                    }
                }));
    }

    /** Ends {@code call} if any form has its key, and otherwise runs {@code alternative}. A key is stored with the form of the first attempt. */
    private void answerRetry(RouteCall call, Function<AliasHash, Request.ForAlias> factory, Runnable alternative) {
        answerRetry(listDistinctForms(), call, factory, alternative);
    }

    private static void answerRetry(
            List<ParsedAlias> candidates,
            RouteCall call,
            Function<AliasHash, Request.ForAlias> factory,
            Runnable alternative) {
        if (candidates.isEmpty() || !(factory.apply(candidates.getFirst().hash()) instanceof Request.Fenceable write)) {
            alternative.run();
            return;
        }
        List<ParsedAlias> remaining = candidates.subList(1, candidates.size());
        call.findKeyedResponse(write, response -> {
            if (response == null) {
                answerRetry(remaining, call, factory, alternative);
            } else if (hasCode(response, ErrorCode.IDEMPOTENCY_KEY_REUSED)) {
                // Release 0.5.0 has accepted one key for each form.
                answerRetry(remaining, call, factory, () -> call.sendView(response));
            } else {
                sendResponse(candidates.getFirst(), response, call);
            }
        });
    }

    /** Until the upgrade is finalized, a request uses only its own form, because its retry can reach a node of release 0.5.0. */
    private static void readFinalization(RouteCall call, Consumer<Boolean> callback) {
        call.submitRequest(call.getPrincipal(), new GetStatus(), response -> {
            if (response instanceof Response.SiteStatus status) {
                callback.accept(
                        status.shards().stream().anyMatch(shard -> shard.featureLevel() >= FeatureLevel.LEVEL_6));
            } else {
                call.sendView(response);
            }
        });
    }

    /** Passes the hashes to {@code callback}, starting with that of a new payment. A failed read ends {@code call} instead. */
    public void listHashes(RouteCall call, Consumer<List<AliasHash>> callback) {
        if (forms.size() == 1) {
            callback.accept(List.of(forms.getFirst().hash()));
            return;
        }
        findExisting(
                call,
                existing -> readFinalization(call, isFinalized -> {
                    List<ParsedAlias> ordered = new ArrayList<>(forms);
                    if (isFinalized) {
                        // An alias that is created meanwhile has the last form.
                        ordered.addFirst(Objects.requireNonNullElse(existing, forms.getLast()));
                    }
                    callback.accept(
                            ordered.stream().map(ParsedAlias::hash).distinct().toList());
                }));
    }

    private List<ParsedAlias> listDistinctForms() {
        return forms.stream().distinct().toList();
    }

    private void findExisting(RouteCall call, Consumer<@Nullable ParsedAlias> callback) {
        List<ParsedAlias> candidates = listDistinctForms();
        call.submitRequests(
                candidates.stream().map(form -> new GetAlias(form.hash(), true)).toList(), responses -> {
                    for (int index = 0; index < candidates.size(); index++) {
                        if (responses.get(index) instanceof Response.Alias) {
                            callback.accept(candidates.get(index));
                            return;
                        }
                        if (!hasCode(responses.get(index), ErrorCode.ALIAS_NOT_FOUND)) {
                            call.sendView(responses.get(index));
                            return;
                        }
                    }
                    callback.accept(null);
                });
    }

    /**
     * Submits the request of each candidate in turn, while its alias does not exist or its key belongs to another request. The retry of a
     * request thus finds its original, whichever form that has used. {@code callback} gets the response, and the candidate that got it.
     */
    public static <T> void submitUntilFound(
            List<T> candidates, Function<T, Request> factory, RouteCall call, BiConsumer<T, Response> callback) {
        T first = candidates.getFirst();
        call.submitRequest(call.getPrincipal(), factory.apply(first), response -> {
            if (candidates.size() == 1
                    || !(hasCode(response, ErrorCode.ALIAS_NOT_FOUND)
                            || hasCode(response, ErrorCode.IDEMPOTENCY_KEY_REUSED))) {
                callback.accept(first, response);
            } else {
                submitUntilFound(
                        candidates.subList(1, candidates.size()),
                        factory,
                        call,
                        (other, later) ->
                                callback.accept(other, hasCode(later, ErrorCode.ALIAS_NOT_FOUND) ? response : later));
            }
        });
    }

    private static boolean hasCode(Response response, ErrorCode code) {
        return response instanceof Response.Problem problem && problem.code() == code;
    }

    /** Passes the participant of {@code account}, which is on another shard, to {@code callback}, or ends {@code call} with a refusal. */
    static void readOwner(long account, RouteCall call, IntConsumer callback) {
        readOwner(account, false, call, callback);
    }

    /** An account's participant never changes, so only a refusal needs a confirmed read. */
    private static void readOwner(long account, boolean confirmed, RouteCall call, IntConsumer callback) {
        call.submitRequest(call.getPrincipal(), new GetAccountProfile(account, confirmed), response -> {
            if (response instanceof Response.AccountProfile profile) {
                callback.accept(profile.participantId());
            } else if (confirmed) {
                call.sendView(response);
            } else {
                readOwner(account, true, call, callback);
            }
        });
    }
}
