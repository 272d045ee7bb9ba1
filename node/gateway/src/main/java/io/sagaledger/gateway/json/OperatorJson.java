package io.sagaledger.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sagaledger.model.ExposureTable;
import io.sagaledger.model.IsoCurrencies;
import io.sagaledger.model.Losses;
import io.sagaledger.model.OperatorTokens;
import io.sagaledger.model.Quotas;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Settlement;
import io.sagaledger.model.View;
import io.sagaledger.replica.machine.Principal;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Writes the results of audits and of settings operations. */
public final class OperatorJson {
    private OperatorJson() {}

    public static void writeView(JsonGenerator json, View view) throws IOException {
        switch (view) {
            case Response.Audit audit -> writeAudit(json, audit);
            case Response.AccruedFees fees -> writeAccruedFees(json, fees);
            case Response.Positions positions -> ParticipantJson.writePositions(json, positions);
            case Response.Window window -> WindowJson.writeWindow(json, window);
            case Response.WindowPage page -> WindowJson.writePage(json, page);
            case Response.Exposures exposures -> CapJson.writeExposures(json, exposures);
            case View.CapExposure(ExposureTable.Exposure exposure) -> CapJson.writeExposure(json, exposure);
            case View.Cap cap -> CapJson.writeCap(json, cap);
            case Response.BookedSettlement(String participant, Settlement settlement) ->
                CapJson.writeSettlement(json, participant, settlement);
            case Response.SettlementPage page -> CapJson.writeSettlements(json, page);
            case View.AliasWithValue(Response.Alias alias, String value) -> AliasJson.writeAlias(json, alias, value);
            case Response.AliasPage page -> AliasJson.writePage(json, page);
            case Response.LossPage page -> LossJson.writePage(json, page);
            case Response.KeyMatchPage page -> writeKeyMatches(json, page);
            case Response.ReleasedHolds released -> {
                json.writeStartObject();
                json.writeNumberField("released", released.count());
                json.writeEndObject();
            }
            case View.Participant(Settings.Participant participant) -> writeParticipant(json, participant);
            case View.Participants(Settings settings) -> writeParticipants(json, settings);
            case View.SettingsVersion(long version) -> {
                json.writeStartObject();
                json.writeNumberField("version", version);
                json.writeEndObject();
            }
            case View.Availability availability -> ParticipantJson.writeAvailability(json, availability);
            case View.Operators(OperatorTokens tokens) -> writeOperators(json, tokens);
            case View.AuditLogPage page -> AuditLogJson.writePage(json, page);
            case View.SigningSecret(Settings.Participant participant) -> writeSigningSecret(json, participant);
            case View.Token(int id, String secret) -> writeToken(json, id, secret);
            case View.Revocation revocation -> writeRevocation(json, revocation);
            case View.Fee(String currency, Settings.FeeSchedule schedule) -> writeFee(json, currency, schedule);
            case View.Currencies(List<String> registered) -> writeCurrencies(json, registered);
            case View.Fees fees -> writeFees(json, fees);
            case View.RetentionPeriods(Retention retention) -> writeRetention(json, retention);
            case Response _, View.TransferGroup _, View.RefundedTransfer _, View.RecallPage _ ->
                throw new IllegalStateException("no route answers with a response of type "
                        + view.getClass().getSimpleName());
        }
    }

    private static void writeCurrencies(JsonGenerator json, List<String> registered) throws IOException {
        json.writeStartObject();
        json.writeFieldName("registered");
        json.writeArray(registered.toArray(String[]::new), 0, registered.size());
        json.writeFieldName("iso");
        json.writeArray(IsoCurrencies.CODES.toArray(String[]::new), 0, IsoCurrencies.CODES.size());
        json.writeEndObject();
    }

    private static void writeAccruedFees(JsonGenerator json, Response.AccruedFees fees) throws IOException {
        json.writeStartObject();
        json.writeStringField("currency", fees.currency());
        json.writeNumberField("amount", fees.amount());
        json.writeEndObject();
    }

    private static void writeRetention(JsonGenerator json, Retention retention) throws IOException {
        json.writeStartObject();
        json.writeNumberField("key_hours", retention.keyHours());
        json.writeNumberField("local_history_hours", retention.localHistoryHours());
        json.writeFieldName("history_days");
        int hours = retention.historyHours();
        if (hours == Retention.FOREVER) {
            json.writeNull();
        } else if (hours % Retention.HOURS_PER_DAY == 0) {
            json.writeNumber(hours / Retention.HOURS_PER_DAY);
        } else {
            // Only a period that 0.2.0 took from retention_hours can have a fraction of a day.
            json.writeNumber((double) hours / Retention.HOURS_PER_DAY);
        }
        json.writeStringField("archive_url", retention.archiveUrl());
        json.writeEndObject();
    }

    private static void writeAudit(JsonGenerator json, Response.Audit audit) throws IOException {
        json.writeStartObject();
        json.writeObjectFieldStart("currencies");
        for (var currency : new TreeMap<>(audit.currencies()).entrySet()) {
            json.writeObjectFieldStart(currency.getKey());
            json.writeNumberField("issued", currency.getValue().issued());
            json.writeNumberField("balances", currency.getValue().balances());
            json.writeNumberField("open_holds", currency.getValue().openHolds());
            json.writeEndObject();
        }
        json.writeEndObject();
        json.writeNumberField("in_flight", audit.inFlight());
        if (!audit.losses().equals(Losses.NONE)) {
            LossJson.writeLosses(json, audit.losses());
        }
        json.writeEndObject();
    }

    private static void writeParticipant(JsonGenerator json, Settings.Participant participant) throws IOException {
        json.writeStartObject();
        json.writeStringField("name", participant.name());
        json.writeStringField("approval_url", participant.approvalUrl());
        json.writeStringField("credit_approval_url", participant.creditApprovalUrl());
        writeQuotas(json, participant.quotas());
        ParticipantJson.writeControls(json, participant.controls());
        ParticipantJson.writeDelivery(json, participant);
        json.writeStringField("signing_secret", participant.signingSecret());
        json.writeEndObject();
    }

    private static void writeParticipants(JsonGenerator json, Settings settings) throws IOException {
        Map<Integer, List<Integer>> tokens = settings.tokens().values().stream()
                .sorted(Comparator.comparingInt(Principal::tokenId))
                .collect(Collectors.groupingBy(
                        Principal::participantId, Collectors.mapping(Principal::tokenId, Collectors.toList())));
        json.writeStartObject();
        json.writeArrayFieldStart("participants");
        for (Settings.Participant participant : settings.participants().values()) {
            json.writeStartObject();
            json.writeStringField("name", participant.name());
            json.writeStringField("approval_url", participant.approvalUrl());
            json.writeStringField("credit_approval_url", participant.creditApprovalUrl());
            writeQuotas(json, participant.quotas());
            ParticipantJson.writeControls(json, participant.controls());
            ParticipantJson.writeDelivery(json, participant);
            writeTokenIds(json, "token_ids", tokens.getOrDefault(participant.id(), List.of()));
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    private static void writeSigningSecret(JsonGenerator json, Settings.Participant participant) throws IOException {
        json.writeStartObject();
        json.writeStringField("name", participant.name());
        json.writeStringField("signing_secret", participant.signingSecret());
        json.writeNumberField(
                "previous_secret_count", participant.previousSigningSecrets().size());
        json.writeEndObject();
    }

    private static void writeKeyMatches(JsonGenerator json, Response.KeyMatchPage page) throws IOException {
        json.writeStartObject();
        json.writeArrayFieldStart("matches");
        for (Response.KeyMatchPage.Match match : page.matches()) {
            json.writeStartObject();
            json.writeNumberField("account", match.account());
            json.writeStringField("transfer_id", match.transferId().toApiString());
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeStringField("next_cursor", page.nextCursor() == 0 ? null : Long.toString(page.nextCursor()));
        json.writeEndObject();
    }

    private static void writeOperators(JsonGenerator json, OperatorTokens tokens) throws IOException {
        json.writeStartObject();
        json.writeArrayFieldStart("tokens");
        for (var token : tokens.byId().entrySet()) {
            if (!token.getValue().revoked()) {
                json.writeStartObject();
                json.writeNumberField("id", token.getKey());
                json.writeStringField("name", token.getValue().name());
                json.writeStringField("role", token.getValue().role().getApiName());
                json.writeEndObject();
            }
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    private static void writeQuotas(JsonGenerator json, Quotas quotas) throws IOException {
        if (quotas.equals(Quotas.NONE)) {
            return;
        }
        json.writeObjectFieldStart("quotas");
        if (quotas.accounts() != Quotas.UNLIMITED) {
            json.writeNumberField("accounts", quotas.accounts());
        }
        if (quotas.openSagas() != Quotas.UNLIMITED) {
            json.writeNumberField("open_sagas", quotas.openSagas());
        }
        if (quotas.aliases() != Quotas.UNLIMITED) {
            json.writeNumberField("aliases", quotas.aliases());
        }
        json.writeEndObject();
    }

    private static void writeToken(JsonGenerator json, int tokenId, String token) throws IOException {
        json.writeStartObject();
        json.writeNumberField("id", tokenId);
        json.writeStringField("token", token);
        json.writeEndObject();
    }

    /** Revocation is idempotent, so a mistyped id can succeed. The remaining ids show what is still valid. */
    private static void writeRevocation(JsonGenerator json, View.Revocation revocation) throws IOException {
        json.writeStartObject();
        json.writeNumberField("id", revocation.tokenId());
        writeTokenIds(json, "remaining_token_ids", revocation.remainingTokenIds());
        json.writeEndObject();
    }

    private static void writeTokenIds(JsonGenerator json, String fieldName, List<Integer> tokenIds) throws IOException {
        json.writeArrayFieldStart(fieldName);
        for (int tokenId : tokenIds) {
            json.writeNumber(tokenId);
        }
        json.writeEndArray();
    }

    private static void writeFee(JsonGenerator json, String currency, Settings.FeeSchedule schedule)
            throws IOException {
        json.writeStartObject();
        json.writeStringField("currency", currency);
        json.writeNumberField("fixed", schedule.fixed());
        json.writeNumberField("basis_points", schedule.basisPoints());
        json.writeEndObject();
    }

    private static void writeFees(JsonGenerator json, View.Fees fees) throws IOException {
        json.writeStartObject();
        json.writeArrayFieldStart("fees");
        for (var fee : fees.schedules().entrySet()) {
            writeFee(json, fee.getKey(), fee.getValue());
        }
        json.writeEndArray();
        json.writeEndObject();
    }
}
