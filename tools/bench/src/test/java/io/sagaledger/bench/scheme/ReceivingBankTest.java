package io.sagaledger.bench.scheme;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.sagaledger.approval.SignatureVerifier;
import io.sagaledger.bench.client.FailoverClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReceivingBankTest {
    private static final long SILENCE_END_NANOS = 1000 * SchemeFixture.SECOND;

    @AutoClose
    private final SchemeFixture fixture = new SchemeFixture("0:silence=1000:b1");

    ReceivingBankTest() throws IOException {}

    private final Bank bank = fixture.config.getBank(1);
    private final PaymentPlanner.Payment approved =
            fixture.findPayment(reference -> reference.payeeBankIndex() == 1 && !reference.isDeclined());
    private final PaymentPlanner.Payment declined =
            fixture.findPayment(reference -> reference.payeeBankIndex() == 1 && reference.isDeclined());
    private final EmbeddedChannel channel = new EmbeddedChannel(new EndpointHandler(fixture.worker));

    @Test
    void endpointKeepsPostAndItsRepetitionOpenUntilOneDueTime() throws GeneralSecurityException {
        String body = SchemeFixture.formatMessage(approved, "approve_credit")
                + SchemeFixture.formatMessage(declined, "approve_credit");
        sendPost(bank, body, SchemeFixture.SIGNING_SECRET);
        PaymentRecords.Decision decision = findDecision(approved);
        sendPost(bank, body, SchemeFixture.SIGNING_SECRET);

        assertThat(List.of(findDecision(approved), findDecision(declined))).containsOnly(decision);
        assertThat(readResponsesAt(decision.dueNanos() - 1)).isEmpty();
        assertThat(readResponsesAt(fixture.startNanos + SILENCE_END_NANOS))
                .hasSize(2)
                .containsOnly("""
{"transfer_id":"t%d","verdict":"approved"}
{"transfer_id":"t%d","verdict":"declined","reason_code":"AC04"}
""".formatted(
                        approved.reference().sequence(), declined.reference().sequence()));
        assertThat(fixture.violationLog.getViolations()).isEmpty();
    }

    @Test
    void endpointReportsWrongSignature() throws GeneralSecurityException {
        sendPost(bank, SchemeFixture.formatMessage(approved, "approve_credit"), "another secret");

        fixture.assertViolation("a valid Sagaledger-Signature");
    }

    @Test
    void silentBankAnswersNothingUntilItsSilenceEnds() {
        List<Bank> answeringBanks = new ArrayList<>();
        for (Bank dueBank : List.of(fixture.config.getBank(0), bank)) {
            fixture.worker.scheduleAnswer(dueBank, fixture.startNanos, () -> answeringBanks.add(dueBank));
        }

        fixture.worker.runTimers(fixture.startNanos + SILENCE_END_NANOS - 1);
        assertThat(answeringBanks).containsExactly(bank);
        fixture.worker.runTimers(fixture.startNanos + SILENCE_END_NANOS);
        assertThat(answeringBanks).hasSize(2);
    }

    @Test
    void pullingBankAcknowledgesWithin50MillisecondsAndDrawsOneDelayPerLine() throws IOException {
        FailoverClient client = fixture.createUnflushedClient();

        new MessageStream(bank, fixture.worker, client)
                .readLines(SchemeFixture.createReader(
                        "{\"stream\":\"7\"}\n\n" + formatPulledLine(1, approved) + formatPulledLine(2, declined)));

        fixture.worker.runTimers(
                findDecision(approved).dueNanos() - findDecision(approved).delayNanos() + 51_000_000);
        assertThat(client.getOutstandingCount()).as("the acknowledgement").isOne();
        assertThat(findDecision(approved)).isNotEqualTo(findDecision(declined));
        fixture.worker.runTimers(Math.min(
                findDecision(approved).dueNanos(), findDecision(declined).dueNanos()));
        assertThat(client.getOutstandingCount()).as("and the earlier verdict").isEqualTo(2);
        assertThat(fixture.violationLog.getViolations()).isEmpty();
    }

    @Test
    void pullingBankReportsGapInSequence() throws IOException {
        new MessageStream(bank, fixture.worker, fixture.createUnflushedClient())
                .readLines(SchemeFixture.createReader(formatPulledLine(1, approved) + formatPulledLine(3, declined)));

        fixture.assertViolation("sequence=2 instead of 3");
    }

    @Test
    void eventStreamChecksTransfersAndResumesFromLastCursor() throws IOException {
        var stream = new EventStream(bank, 0, fixture.worker, "first");

        stream.readLines(SchemeFixture.createReader("{\"transfer\":%s}\n{\"cursor\":\"a+b\"}\n"
                .formatted(SchemeFixture.formatMessage(approved, "").strip())));

        fixture.assertViolation("a terminal state");
        assertThat(stream.getPath()).isEqualTo("/v1/events?cursor=a%2Bb");
    }

    private static String formatPulledLine(long sequence, PaymentPlanner.Payment payment) {
        return "{\"sequence\":" + sequence + ","
                + SchemeFixture.formatMessage(payment, "approve_credit").substring(1);
    }

    private PaymentRecords.Decision findDecision(PaymentPlanner.Payment payment) {
        return Objects.requireNonNull(fixture.records.findDecision(payment.reference()));
    }

    private void sendPost(Bank receiver, String body, String secret) throws GeneralSecurityException {
        long seconds = Instant.now().getEpochSecond();
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), mac.getAlgorithm()));
        var post = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.POST,
                EndpointHandler.getPath(receiver),
                Unpooled.copiedBuffer(body, StandardCharsets.UTF_8));
        post.headers()
                .set(
                        SignatureVerifier.HEADER_NAME,
                        "t=%d,v1=%s"
                                .formatted(
                                        seconds,
                                        HexFormat.of()
                                                .formatHex(mac.doFinal(
                                                        (seconds + "." + body).getBytes(StandardCharsets.UTF_8)))));
        channel.writeInbound(post);
    }

    private List<String> readResponsesAt(long nowNanos) {
        fixture.worker.runTimers(nowNanos);
        return Stream.generate(channel::<FullHttpResponse>readOutbound)
                .takeWhile(Objects::nonNull)
                .map(response -> response.content().toString(StandardCharsets.UTF_8))
                .toList();
    }
}
