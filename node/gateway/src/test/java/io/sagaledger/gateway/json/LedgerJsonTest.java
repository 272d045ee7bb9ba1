package io.sagaledger.gateway.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sagaledger.model.AccountControls;
import io.sagaledger.model.AccountEntry;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.Limits;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Reason;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import io.sagaledger.model.Step;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.replica.machine.Principal;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.StringLength;

/** Compares the exact bytes, because templates have no generator that checks their syntax. */
class LedgerJsonTest {
    private static final long TIME_MILLIS =
            Instant.parse("2027-01-08T03:04:05.067Z").toEpochMilli();
    private static final TransferId ID = new TransferId(42, 500, 0x09c3e1d27b6a5f80L);
    private static final ObjectMapper REFERENCE_WRITER = new ObjectMapper();

    private final JsonOutput output = new JsonOutput(
            new ParticipantNames(() -> Settings.EMPTY.withParticipant(new Settings.Participant(1, "bank", null, ""))));

    @Example
    void writesEveryFieldOfATransfer() {
        assertThat(formatLine(
                        _ -> LedgerJson.writeTransfer(output, createTransfer(ID, "a\"é"), Principal.OPERATOR, true)))
                .isEqualTo("""
                {"id":"2a-1f4-09c3e1d27b6a5f80","kind":"transfer","key":"a\\"é","payer":7,"payee":null,\
                "payer_participant":"bank","payee_participant":null,"amount":500,"fee":3,\
                "currency":"EUR","state":"completed","captured_amount":400,"refunded_amount":0,"reason":"insufficient_funds","reason_code":null,\
                "deadline":"2027-01-08T03:04:05.067Z","reference":"invoice","refund_of":"0-1-0000000000000000","steps":[\
                {"name":"hold","site":"s1","epoch":1,"time":"2027-01-08T03:04:05.067Z"},\
                {"name":"resolve_payee","site":"s5","epoch":12,"time":"2027-01-09T03:04:05.067Z"}]}
                """);
    }

    @Example
    void writesAccountsWithAndWithoutControls() {
        var restricted = new Response.Account(
                1,
                "EUR",
                1,
                90,
                10,
                2,
                new AccountControls(AccountStatus.OPEN, new Limits(5, Limits.UNLIMITED)),
                new AccountControls(AccountStatus.CLOSED, new Limits(Limits.UNLIMITED, 6)),
                "bank",
                3,
                4);
        var plain = new Response.Account(2, "USD", 1, 0, 0, 1, AccountControls.NONE, AccountControls.NONE, null, 1, 0);

        assertThat(formatLine(_ -> LedgerJson.writeAccount(output, restricted))).isEqualTo("""
                {"id":1,"currency":"EUR","status":"closed","balance":90,"held":10,"sequence":2,"limits":{"per_transfer":5,"daily":6},\
                "operator_controls":{"status":"open","limits":{"per_transfer":5}},\
                "participant_controls":{"status":"closed","limits":{"daily":6}},"participant":"bank","version":3,"daily_used":4}
                """);
        assertThat(formatLine(_ -> LedgerJson.writeAccounts(output, new Response.Accounts(List.of(restricted, plain)))))
                .isEqualTo("""
                {"accounts":[{"id":1,"currency":"EUR","status":"closed","balance":90,"held":10},\
                {"id":2,"currency":"USD","status":"open","balance":0,"held":0}]}
                """);
    }

    @Property(tries = 50, seed = "1")
    void writesPagesOfAnyLength(@ForAll @IntRange(max = 1_000) int entryCount) {
        var entry = new AccountEntry(1, null, AccountEntry.Type.OPENING, -100, 100, 0, TIME_MILLIS, 0);
        String entryJson = """
                {"sequence":1,"transfer_id":null,"type":"opening","amount":-100,"balance":100,"held":0,"time":"2027-01-08T03:04:05.067Z","counterparty":null,"fee":0,"reference":null}""";

        assertThat(formatLine(_ -> LedgerJson.writeEntries(
                        output, new Response.EntryPage(Collections.nCopies(entryCount, entry), 42, false))))
                .isEqualTo(
                        "{\"entries\":[%s],\"truncated\":false,\"next_cursor\":\"42\"}\n",
                        String.join(",", Collections.nCopies(entryCount, entryJson)));
    }

    @Property(seed = "1")
    void escapesKeysLikeJackson(
            @ForAll @CharRange(from = 0, to = 0x80) @StringLength(max = 300) String ascii, @ForAll String unicode)
            throws IOException {
        for (String key : List.of(ascii, unicode, ascii + "\uD83D\uDE00", "k".repeat(ascii.length()))) {
            assertThat(formatLine(
                            _ -> LedgerJson.writeTransfer(output, createTransfer(ID, key), Principal.OPERATOR, false)))
                    .contains(",\"key\":" + new String(REFERENCE_WRITER.writeValueAsBytes(key), StandardCharsets.UTF_8)
                            + ",\"payer\":");
        }
    }

    @Property(seed = "1")
    void formatsIdsLikeTheJdk(@ForAll @IntRange int shard, @ForAll @LongRange long sequence, @ForAll long keyHash) {
        Response.Transfer transfer = createTransfer(new TransferId(shard, sequence, keyHash), "key");

        assertThat(formatLine(_ -> LedgerJson.writeTransfer(output, transfer, Principal.OPERATOR, false)))
                .startsWith("{\"id\":\"%x-%x-%016x\",\"kind\":".formatted(shard, sequence, keyHash));
    }

    @Example
    void failedLineLeavesNoBytes() {
        ByteBuf buffer = Unpooled.buffer();
        var emptyPage = new Response.HoldPage(List.of(), 0);

        assertThatIllegalStateException()
                .isThrownBy(() -> output.appendLine(buffer, _ -> {
                    LedgerJson.writeTransfer(output, createTransfer(ID, "é"), Principal.OPERATOR, true);
                    throw new IOException("injected failure");
                }));
        output.appendLine(buffer, _ -> LedgerJson.writeHolds(output, emptyPage, Principal.OPERATOR, true));

        assertThat(buffer.toString(StandardCharsets.UTF_8)).isEqualTo("{\"holds\":[],\"next_cursor\":null}\n");
    }

    private String formatLine(JsonOutput.ValueWriter writer) {
        ByteBuf buffer = Unpooled.buffer();
        output.appendLine(buffer, writer);
        return buffer.toString(StandardCharsets.UTF_8);
    }

    private static Response.Transfer createTransfer(TransferId id, String key) {
        return new Response.Transfer(
                id,
                TransferKind.TRANSFER,
                PackedKey.of(key),
                7,
                0,
                1,
                2,
                500,
                3,
                "EUR",
                TransferState.COMPLETED,
                400,
                Reason.INSUFFICIENT_FUNDS,
                TIME_MILLIS,
                "invoice",
                new TransferId(0, 1, 0),
                List.of(
                        new Step(Step.Name.HOLD, 0, 1, TIME_MILLIS),
                        new Step(Step.Name.RESOLVE_PAYEE, 4, 12, TIME_MILLIS + 86_400_000)),
                TransferAttributes.NONE,
                false,
                0);
    }
}
