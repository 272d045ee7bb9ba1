package io.sagaledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.codec.ChunkReader;
import io.sagaledger.codec.ChunkWriter;
import io.sagaledger.ledger.table.RowMap;
import io.sagaledger.model.AccountControls;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Response;
import io.sagaledger.model.Settings;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerTest {
    private static final long MIDNIGHT_MILLIS = Duration.ofDays(20_000).toMillis();

    private final Ledger ledger = new Ledger();

    @Property
    void roundsFeeHalfUpWithoutOverflow(
            @ForAll @LongRange(max = Money.MAX_AMOUNT) long amount,
            @ForAll @LongRange(max = Money.MAX_AMOUNT) long fixed,
            @ForAll @IntRange(max = 10_000) int basisPoints) {
        long proportional = BigDecimal.valueOf(amount)
                .multiply(BigDecimal.valueOf(basisPoints, 4))
                .setScale(0, RoundingMode.HALF_UP)
                .longValueExact();
        assertThat(Money.calculateFee(new Settings.FeeSchedule(fixed, basisPoints), amount))
                .isEqualTo(fixed + proportional);
    }

    @Test
    void doesNotRestoreUsageOfThePreviousDay() {
        Account account = ledger.createAccount(1, "EUR", 0, new Limits(0, 100), false, 0);
        account.addDailyUsage(100, MIDNIGHT_MILLIS - 1);
        assertThat(account.exceedsLimits(1, MIDNIGHT_MILLIS - 1)).isTrue();
        assertThat(account.exceedsLimits(100, MIDNIGHT_MILLIS)).isFalse();

        account.addDailyUsage(100, MIDNIGHT_MILLIS);
        account.restoreDailyUsage(100, MIDNIGHT_MILLIS - 1);
        assertThat(account.exceedsLimits(1, MIDNIGHT_MILLIS)).isTrue();
    }

    @Test
    void saturatesDailyUsage() {
        Account account = ledger.createAccount(1, "EUR", 0, Limits.NONE, false, 0);
        for (int count = 0; count < 1_500; count++) {
            account.addDailyUsage(Money.MAX_AMOUNT, MIDNIGHT_MILLIS);
        }
        setLimits(account, new Limits(0, Money.MAX_AMOUNT));
        assertThat(account.exceedsLimits(1, MIDNIGHT_MILLIS)).isTrue();
    }

    @Test
    void changesLimitsOfOnlyOneAccountWithSharedProfile() {
        ledger.createAccount(1, "EUR", 0, new Limits(5, 0), false, 0);
        setLimits(ledger.createAccount(2, "EUR", 0, new Limits(5, 0), false, 0), new Limits(6, 0));
        setLimits(ledger.getAccount(2), new Limits(7, 0));
        ledger.createAccount(3, "EUR", 0, new Limits(6, 0), false, 0);
        assertThat(LongStream.of(1, 2, 3)
                        .map(id -> ledger.getAccount(id)
                                .toResponse(Settings.EMPTY, 0)
                                .limits()
                                .perTransfer()))
                .containsExactly(5L, 7L, 6L);
    }

    @ParameterizedTest
    @ValueSource(longs = {29, 30, 31})
    void deepAuditSumsHoldRecordsAndIgnoresLaterDeposits(long recordedHold) {
        Account account = ledger.createAccount(1, "EUR", 0, Limits.NONE, false, 0);
        account.depositFunds(100);
        account.holdFunds(30);
        DeepAudit audit = ledger.captureDeepAudit();
        ledger.getAccount(1).depositFunds(1);
        audit.addHold(CurrencyCodes.toNumber("EUR"), recordedHold);
        assertThat(audit.computeTotals()).containsEntry("EUR", new Response.Audit.Totals(100, 70, recordedHold));
    }

    @Test
    void throwsInsteadOfOverdrawing() {
        Account account = ledger.createAccount(1, "EUR", 0, Limits.NONE, false, 0);
        assertThatThrownBy(() -> account.holdFunds(1)).isInstanceOf(IllegalStateException.class);
    }

    private static void setLimits(Account account, Limits limits) {
        account.setControls(AccountControls.NONE, AccountControls.NONE.withChanges(null, limits));
    }

    @Test
    void restoresAWideAmountOfLevel2() {
        long held = 9 * Money.MAX_AMOUNT;
        var rows = new RowMap(Account.COLUMN_COUNT);
        rows.findOrInsert(1).set(2, held);
        ArrayDeque<ByteReader> chunks = new ArrayDeque<>();
        var writer = new ChunkWriter(chunk -> chunks.add(new ByteReader(chunk.toByteArray())));
        ByteWriter currencies = writer.beginItem();
        currencies.writeVarLong(1);
        currencies.writeString("EUR");
        new CurrencyTotals(0, "EUR").writeAmounts(currencies);
        writer.beginItem().writeVarLong(1);
        // The profile has a currency index, a participant, two limits and a reference count.
        ByteWriter profile = writer.beginItem();
        profile.writeVarLong(0);
        profile.writeVarLong(0);
        Limits.NONE.writeTo(profile);
        Limits.NONE.writeTo(profile);
        profile.writeVarLong(1);
        new CreationTerms().takeSnapshot().writeTo(writer);
        rows.takeSnapshot().writeTo(writer);
        writer.flushChunk();

        ledger.restore(new ChunkReader(chunks::remove), Ledger.ProfileFormat.LIMITS_AND_CEILING);
        Account account = ledger.getAccount(1);
        account.incrementVersion();
        setLimits(account, new Limits(5, 0));

        assertThat(account.getHeld()).isEqualTo(held);
        ledger.getAccount(1).releaseHold(held);
        assertThat(account.toResponse(Settings.EMPTY, 0))
                .extracting(Response.Account::balance, Response.Account::held, Response.Account::version)
                .containsExactly(held, 0L, 2L);
    }
}
