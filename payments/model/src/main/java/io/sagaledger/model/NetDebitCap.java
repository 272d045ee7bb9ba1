package io.sagaledger.model;

import com.dynatrace.hash4j.hashing.Hashing;
import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.ByteWriter;
import io.sagaledger.replica.machine.Sharding;
import java.util.Map;
import java.util.NavigableMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The greatest exposure of one participant in one currency. A <i>cap id</i> names that pair, whether or not it has a cap.
 *
 * @param version the settings version that set {@code amount}
 */
public record NetDebitCap(long amount, long version) {
    public static long toId(int participantId, long currencyNumber) {
        return ((long) participantId << Integer.SIZE) | currencyNumber;
    }

    public static long toId(int participantId, String currency) {
        return toId(participantId, CurrencyCodes.toNumber(currency));
    }

    public static int getParticipantId(long capId) {
        return (int) (capId >>> Integer.SIZE);
    }

    public static String getCurrency(long capId) {
        return CurrencyCodes.toCode(getCurrencyNumber(capId));
    }

    public static long getCurrencyNumber(long capId) {
        return Integer.toUnsignedLong((int) capId);
    }

    /** Returns the elements of {@code capsById} that belong to {@code participantId}. */
    public static Map<Long, NetDebitCap> selectCaps(NavigableMap<Long, NetDebitCap> capsById, int participantId) {
        return capsById.subMap(toId(participantId, 0), true, toId(participantId, Integer.toUnsignedLong(-1)), true);
    }

    /** Returns the account shard that has the pools and the settlements of a participant. The mapping is part of the storage format. */
    public static int getPoolShard(String participantName, Sharding sharding) {
        return sharding.getShard(Hashing.komihash5_0().hashCharsToLong(participantName));
    }

    static void writeCaps(Map<Long, NetDebitCap> capsById, ByteWriter writer) {
        writer.writeList(capsById.entrySet(), (entry, target) -> {
            target.writeVarLong(entry.getKey());
            target.writeVarLong(entry.getValue().amount);
            target.writeVarLong(entry.getValue().version);
        });
    }

    static PSortedMap<Long, NetDebitCap> readCaps(ByteReader reader) {
        PSortedMap<Long, NetDebitCap> capsById = TreePMap.empty();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            capsById = capsById.plus(reader.readVarLong(), new NetDebitCap(reader.readVarLong(), reader.readVarLong()));
        }
        return capsById;
    }
}
