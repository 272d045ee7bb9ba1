package io.sagaledger.transport.session;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps the latest datagrams, and computes the lost ones from the parity that {@link ParityEncoder} wrote. */
final class ParityDecoder {
    private static final int CAPACITY = 2 * ParityEncoder.MAX_SPAN;

    private record Group(long firstPacketNumber, int packetMask, int symbolBytes) {}

    private final long[] packetNumbers = new long[CAPACITY];
    private final byte[] @Nullable [] symbols = new byte[CAPACITY][];

    /** The parity of the latest group. */
    private final Map<Integer, byte[]> paritiesByRow = new TreeMap<>();

    private Group group = new Group(0, 0, 0);

    void addPacket(long packetNumber, byte[] array, int start, int length) {
        packetNumbers[Math.floorMod(packetNumber, CAPACITY)] = packetNumber;
        symbols[Math.floorMod(packetNumber, CAPACITY)] = ParityEncoder.createSymbol(array, start, length);
    }

    /** Returns the group's missing packets, once it has as many parity packets. */
    List<ByteReader> recoverPackets(ByteReader parityPacket) {
        addParity(parityPacket);
        List<byte @Nullable []> received = new ArrayList<>();
        List<Integer> missingColumns = new ArrayList<>();
        for (int mask = group.packetMask(); mask != 0; mask &= mask - 1) {
            byte[] symbol = findSymbol(group.firstPacketNumber() + Integer.numberOfTrailingZeros(mask));
            if (symbol == null) {
                missingColumns.add(received.size());
            }
            received.add(symbol);
        }
        if (missingColumns.size() > paritiesByRow.size()) {
            return List.of();
        }
        byte[][] equations = paritiesByRow.entrySet().stream()
                .limit(missingColumns.size())
                .map(parity -> createEquation(parity.getKey(), parity.getValue(), received, missingColumns))
                .toArray(byte[][]::new);
        solveEquations(equations);
        return Arrays.stream(equations).map(this::readPacket).toList();
    }

    private void addParity(ByteReader packet) {
        long firstPacketNumber = packet.readVarLong();
        int packetMask = packet.readInt();
        int row = packet.readVarInt();
        byte[] parity = packet.readBytes();
        if (row < 0 || row >= ParityEncoder.MAX_GROUP_SIZE || parity.length < Short.BYTES) {
            throw new MalformedDataException("parity has row=%d and length=%d".formatted(row, parity.length));
        }
        var newGroup = new Group(firstPacketNumber, packetMask, parity.length);
        if (!newGroup.equals(group)) {
            group = newGroup;
            paritiesByRow.clear();
        }
        paritiesByRow.put(row, parity);
    }

    /** Returns the share of the missing symbols in {@code parity}, followed by their coefficients. */
    private byte[] createEquation(
            int row, byte[] parity, List<byte @Nullable []> received, List<Integer> missingColumns) {
        byte[] equation = Arrays.copyOf(parity, parity.length + missingColumns.size());
        for (int column = 0; column < received.size(); column++) {
            byte[] symbol = received.get(column);
            int coefficient = ParityEncoder.getCoefficient(row, column);
            if (symbol == null) {
                equation[parity.length + missingColumns.indexOf(column)] = (byte) coefficient;
            } else {
                checkSymbolBytes(symbol.length);
                GaloisField.addMultiple(equation, symbol, coefficient);
            }
        }
        return equation;
    }

    /** Gauss-Jordan elimination. No pivot is zero, because every square part of a Cauchy matrix is invertible. */
    private void solveEquations(byte[][] equations) {
        for (int pivot = 0; pivot < equations.length; pivot++) {
            int position = group.symbolBytes() + pivot;
            byte[] normalized = new byte[equations[pivot].length];
            GaloisField.addMultiple(
                    normalized,
                    equations[pivot],
                    GaloisField.computeInverse(Byte.toUnsignedInt(equations[pivot][position])));
            for (byte[] equation : equations) {
                GaloisField.addMultiple(equation, normalized, Byte.toUnsignedInt(equation[position]));
            }
            equations[pivot] = normalized;
        }
    }

    private ByteReader readPacket(byte[] symbol) {
        int length = Byte.toUnsignedInt(symbol[0]) | (Byte.toUnsignedInt(symbol[1]) << Byte.SIZE);
        checkSymbolBytes(Short.BYTES + length);
        return new ByteReader(symbol, Short.BYTES, length);
    }

    private byte @Nullable [] findSymbol(long packetNumber) {
        int index = Math.floorMod(packetNumber, CAPACITY);
        return packetNumbers[index] == packetNumber ? symbols[index] : null;
    }

    private void checkSymbolBytes(int length) {
        if (length > group.symbolBytes()) {
            throw new MalformedDataException(
                    "symbol length=%d exceeds its group's symbolBytes=%d".formatted(length, group.symbolBytes()));
        }
    }
}
