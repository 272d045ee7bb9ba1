package io.sagaledger.ledger;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.CurrencyCodes;
import io.sagaledger.model.Response;

/** One shard's fee account and running totals in one currency. No total is derived from another. */
final class CurrencyTotals {
    final int index;
    final String code;
    final long number;
    /** Negative on a shard that has withdrawn money that other shards issued. */
    long issued;

    long balances;
    long held;
    long feeAccountBalance;

    CurrencyTotals(int index, String code) {
        this.index = index;
        this.code = code;
        number = CurrencyCodes.toNumber(code);
    }

    Response.Audit.Totals toAuditTotals() {
        return new Response.Audit.Totals(issued, balances + feeAccountBalance, held);
    }

    void writeAmounts(ByteWriter writer) {
        writer.writeSignedVarLong(issued);
        writer.writeVarLong(balances);
        writer.writeVarLong(held);
        writer.writeVarLong(feeAccountBalance);
    }

    void readAmounts(ByteReader reader) {
        issued = reader.readSignedVarLong();
        balances = reader.readVarLong();
        held = reader.readVarLong();
        feeAccountBalance = reader.readVarLong();
    }
}
