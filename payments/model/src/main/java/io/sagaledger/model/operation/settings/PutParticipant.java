package io.sagaledger.model.operation.settings;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Delivery;
import io.sagaledger.model.ErrorCode;
import io.sagaledger.model.IdRange;
import io.sagaledger.model.ParticipantControls;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Tokens;
import io.sagaledger.model.View;
import io.sagaledger.model.api.ApiRoute;
import io.sagaledger.model.api.Authorization;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldParsers;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.OperationSpec;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.ResultShape;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.api.ShardKey;
import io.sagaledger.replica.machine.FeatureLevel;
import io.sagaledger.replica.machine.Idempotency;
import io.sagaledger.replica.machine.WorkClass;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates or updates a participant. An existing participant keeps its signing secret. */
public record PutParticipant(
        String name,
        Patch<String> approvalUrl,
        Patch<Quotas> quotas,
        String signingSecret,
        Patch<String> creditApprovalUrl,
        ParticipantControls.Change controls,
        Delivery.Change delivery)
        implements Request.SettingsWrite, Request.Fenceable {
    public static final OperationSpec<PutParticipant> SPEC = new OperationSpec<>(
            10,
            FeatureLevel.LEVEL_1,
            PutParticipant.class,
            Authorization.OPERATOR,
            WorkClass.CONTROL_WRITE,
            ShardKey.CONTROL,
            Idempotency.NONE,
            PutParticipant::readFields,
            List.of(createRoute("put_participant", "PUT", change -> change)));

    private static final int MAX_URL_LENGTH = 2_048;
    private static final int MAX_PORT = 65_535;

    public PutParticipant(String name, Patch<String> approvalUrl, String signingSecret) {
        this(name, approvalUrl, Patch.ofAbsent(), signingSecret);
    }

    public PutParticipant(String name, Patch<String> approvalUrl, Patch<Quotas> quotas, String signingSecret) {
        this(name, approvalUrl, quotas, signingSecret, Patch.ofAbsent());
    }

    public PutParticipant(
            String name,
            Patch<String> approvalUrl,
            Patch<Quotas> quotas,
            String signingSecret,
            Patch<String> creditApprovalUrl) {
        this(name, approvalUrl, quotas, signingSecret, creditApprovalUrl, ParticipantControls.Change.NONE);
    }

    public PutParticipant(
            String name,
            Patch<String> approvalUrl,
            Patch<Quotas> quotas,
            String signingSecret,
            Patch<String> creditApprovalUrl,
            ParticipantControls.Change controls) {
        this(name, approvalUrl, quotas, signingSecret, creditApprovalUrl, controls, Delivery.Change.NONE);
    }

    public PutParticipant withDelivery(Delivery.Change change) {
        return new PutParticipant(name, approvalUrl, quotas, signingSecret, creditApprovalUrl, controls, change);
    }

    /** Returns the fields that this write sets or removes, in the order of their declaration. An approval's URL stands for all fields that decide that approval. */
    public List<Field> listChangedFields() {
        return Map.of(
                        Field.APPROVAL_URL,
                        approvalUrl.present() || delivery.approvesDebits() != null || delivery.pull() != null,
                        Field.CREDIT_APPROVAL_URL,
                        creditApprovalUrl.present() || delivery.approvesCredits() != null || delivery.pull() != null,
                        Field.QUOTAS,
                        quotas.present(),
                        Field.STATUS,
                        controls.status() != null,
                        Field.ACCOUNT_ID_RANGES,
                        controls.idRanges() != null,
                        Field.DELIVERY,
                        delivery.pull() != null || delivery.iso20022() != null,
                        Field.MAX_STREAMS,
                        delivery.maxStreams() != null,
                        Field.BIC,
                        delivery.bic().present())
                .entrySet()
                .stream()
                .filter(Map.Entry::getValue)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    static ApiRoute createRoute(String operation, String method, Function<PutParticipant, Request> requestFactory) {
        return new ApiRoute(
                operation,
                method + " /v1/participants/{name}",
                FieldSet.of(Field.NAME, Field.KEY, Field.IF_MATCH),
                FieldSet.of(
                        Field.APPROVAL_URL,
                        Field.CREDIT_APPROVAL_URL,
                        Field.DELIVERY,
                        Field.APPROVES_DEBITS,
                        Field.APPROVES_CREDITS,
                        Field.MAX_STREAMS,
                        Field.BIC,
                        Field.MESSAGE_FORMAT,
                        Field.STATUS,
                        Field.ACCOUNT_ID_RANGES,
                        Field.QUOTAS,
                        Field.QUOTA_ACCOUNTS,
                        Field.QUOTA_OPEN_SAGAS,
                        Field.QUOTA_ALIASES),
                ResultShape.STORED_OBJECT,
                (fields, call) -> executeRoute(fields, call, requestFactory));
    }

    private static void executeRoute(
            RequestFields fields, RouteCall call, Function<PutParticipant, Request> requestFactory) {
        Patch<String> approvalUrl = fields.getPatch(Field.APPROVAL_URL, () -> parseUrl(fields, Field.APPROVAL_URL));
        Patch<String> creditApprovalUrl =
                fields.getPatch(Field.CREDIT_APPROVAL_URL, () -> parseUrl(fields, Field.CREDIT_APPROVAL_URL));
        String name = FieldParsers.parseParticipantName(fields, Field.NAME);
        call.submitSettingsRequest(
                requestFactory.apply(new PutParticipant(
                        name,
                        approvalUrl,
                        parseQuotas(fields),
                        Tokens.generateSecret(),
                        creditApprovalUrl,
                        ParticipantControls.Change.parseFields(fields),
                        Delivery.Change.parseFields(fields))),
                excerpt -> new View.Participant(excerpt.getParticipant(name)));
    }

    private static Patch<Quotas> parseQuotas(RequestFields fields) {
        if (!fields.hasObject(Field.QUOTAS)) {
            return new Patch<>(fields.isPresent(Field.QUOTAS), null);
        }
        return Patch.of(new Quotas(
                fields.getIntegerOrDefault(Field.QUOTA_ACCOUNTS, 0, RequestFields.MAX_INTEGER, Quotas.UNLIMITED),
                fields.getIntegerOrDefault(Field.QUOTA_OPEN_SAGAS, 0, RequestFields.MAX_INTEGER, Quotas.UNLIMITED),
                fields.getIntegerOrDefault(Field.QUOTA_ALIASES, 0, RequestFields.MAX_INTEGER, Quotas.UNLIMITED)));
    }

    private static String parseUrl(RequestFields fields, Field field) {
        String url = fields.getText(field, 1, MAX_URL_LENGTH);
        if (!isHttpUrl(url)) {
            throw fields.createInvalidField(field, "must be an http or https URL with a host and without credentials");
        }
        return url;
    }

    private static boolean isHttpUrl(String text) {
        try {
            URI uri = new URI(text);
            boolean http = "http".equals(uri.getScheme()) || "https".equals(uri.getScheme());
            return http && uri.getHost() != null && uri.getUserInfo() == null && uri.getPort() <= MAX_PORT;
        } catch (URISyntaxException exception) {
            return false;
        }
    }

    @Override
    public Request withoutGeneratedFields() {
        return new PutParticipant(name, approvalUrl, quotas, "", creditApprovalUrl, controls, delivery);
    }

    private boolean hasLevel5Fields() {
        return !delivery.equals(Delivery.Change.NONE);
    }

    private boolean hasLevel3Fields() {
        return creditApprovalUrl.present() || !controls.equals(ParticipantControls.Change.NONE);
    }

    @Override
    public Response.@Nullable Problem findProblem(Settings settings, Map<Integer, Integer> issuedTokens) {
        for (IdRange range : Objects.requireNonNullElse(controls.idRanges(), List.<IdRange>of())) {
            IdRange other = settings.findOverlappingRange(range, name);
            if (other != null) {
                return new Response.Problem(
                        ErrorCode.CONFLICT,
                        "range=%s of account_id_ranges overlaps range=%s of another participant"
                                .formatted(range, other));
            }
        }
        String bic = delivery.bic().value();
        if (bic != null) {
            for (Settings.Participant other : settings.participants().values()) {
                if (bic.equals(other.delivery().bic()) && !other.name().equals(name)) {
                    return new Response.Problem(
                            ErrorCode.CONFLICT, "bic=%s belongs to participant=%s".formatted(bic, other.name()));
                }
            }
        }
        return delivery.findConflict(getCurrent(settings), createChanged(settings));
    }

    @Override
    public Settings applyTo(Settings settings) {
        return settings.withParticipant(createChanged(settings));
    }

    private Settings.Participant getCurrent(Settings settings) {
        return settings.participants()
                .getOrDefault(
                        name, new Settings.Participant(settings.selectParticipantId(name), name, null, signingSecret));
    }

    private Settings.Participant createChanged(Settings settings) {
        Settings.Participant current = getCurrent(settings);
        Quotas newQuotas = Objects.requireNonNullElse(quotas.applyTo(current.quotas()), Quotas.NONE);
        return new Settings.Participant(
                current.id(),
                name,
                approvalUrl.applyTo(current.approvalUrl()),
                current.signingSecret(),
                newQuotas,
                newQuotas.equals(current.quotas()) ? current.quotasVersion() : settings.version(),
                current.previousSigningSecrets(),
                creditApprovalUrl.applyTo(current.creditApprovalUrl()),
                controls.applyTo(current.controls()),
                delivery.applyTo(current));
    }

    @Override
    public Settings selectExcerpt(Settings settings) {
        return settings.createEmptyExcerpt().withParticipant(settings.getParticipant(name));
    }

    /** Omits the signing secret, and the URL, which can contain a credential. */
    @Override
    public String toString() {
        return "PutParticipant[name=%s]".formatted(name);
    }

    @Override
    public OperationSpec<?> getSpec() {
        return SPEC;
    }

    @Override
    public void writeFields(ByteWriter writer) {
        writer.writeString(name);
        approvalUrl.writeTo(writer, (value, target) -> target.writeString(value));
        quotas.writeTo(writer, Quotas::writeTo);
        writer.writeString(signingSecret);
        // Levels 1 and 2 end here.
        if (hasLevel3Fields() || hasLevel5Fields()) {
            creditApprovalUrl.writeTo(writer, (value, target) -> target.writeString(value));
            controls.writeTo(writer);
        }
        if (hasLevel5Fields()) {
            delivery.writeTo(writer);
        }
    }

    private static PutParticipant readFields(ByteReader reader) {
        return new PutParticipant(
                reader.readString(),
                Patch.readFrom(reader, ByteReader::readString),
                Patch.readFrom(reader, Quotas::readFrom),
                reader.readString(),
                reader.hasRemaining() ? Patch.readFrom(reader, ByteReader::readString) : Patch.ofAbsent(),
                reader.hasRemaining() ? ParticipantControls.Change.readFrom(reader) : ParticipantControls.Change.NONE,
                reader.hasRemaining() ? Delivery.Change.readFrom(reader) : Delivery.Change.NONE);
    }
}
