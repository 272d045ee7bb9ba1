package io.sagaledger.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.sagaledger.memory.MemoryBudget;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class AnonymousMemoryTest {
    private final MemoryBudget budget = new MemoryBudget(1_600 << 10);
    private long nowNanos;

    private final AnonymousMemory memory = new AnonymousMemory(budget, 1, () -> nowNanos);
    private final List<String> closedNames = new ArrayList<>();

    @Test
    void closesLargeHoldersFirstAndThenTheOldest() {
        addHolder("oldest", 20);
        AnonymousMemory.Holder large = addHolder("large", 300);
        addHolder("first", 100);
        assertThat(closedNames).containsExactly("large");
        large.releaseBytes(300 << 10);

        addHolder("second", 100);
        addHolder("third", 100);
        addHolder("newest", 100);

        assertThat(closedNames).containsExactly("large", "oldest");
        assertThat(budget.getReservedBytes()).isEqualTo(420 << 10);
    }

    @Test
    void closesTheGrowingHolderWhileClosedOnesAreNotYetFreed() {
        addHolder("small", 100);
        addHolder("first", 350);
        addHolder("second", 200);
        addHolder("third", 150);

        addHolder("newest", 160);

        assertThat(closedNames).containsExactly("first", "second", "newest");
    }

    /** The client needs three turns of its event loop to authenticate a connection, and at once replaces one that is closed. */
    @Test
    void admitsAPoolThatOpensMoreConnectionsAtOnceThanFit() {
        var pool = new ArrayDeque<PooledConnection>();
        IntStream.range(0, 200).forEach(_ -> pool.add(new PooledConnection()));

        for (int turn = 0; turn < 100_000 && !pool.isEmpty(); turn++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
            PooledConnection connection = pool.remove();
            if (connection.closed) {
                pool.add(new PooledConnection());
            } else if (++connection.turnCount < 3) {
                pool.add(connection);
            } else {
                connection.holder.releaseBytes(PooledConnection.BYTES);
            }
        }

        assertThat(pool).isEmpty();
    }

    @Test
    void keepsANewConnectionDuringAFloodUntilHalfOfTheLimitHasArrivedAfterIt() {
        IntStream.range(0, 100).forEach(_ -> new PooledConnection());
        var connection = new PooledConnection();

        IntStream.range(0, 19).forEach(_ -> new PooledConnection());

        assertThat(connection.closed).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"192.0.2.1,198.51.100.1", "2001:db8::%x,2001:db8:1::1"})
    void keepsANewConnectionDuringAFloodFromAnotherAddress(String floodPattern, String clientAddress) {
        IntStream.range(0, 100).forEach(index -> new PooledConnection(floodPattern.formatted(index)));
        var connection = new PooledConnection(clientAddress);

        IntStream.range(100, 1_000).forEach(index -> new PooledConnection(floodPattern.formatted(index)));

        assertThat(connection.closed).isFalse();
        assertThat(budget.getReservedBytes()).isEqualTo(400 << 10);
    }

    /** All connections have one address. */
    @Test
    @ExpectedToFail(value = "K26", withExceptions = MultipleFailuresError.class)
    void keepsANewConnectionWhileMoreArriveDuringItsHandshakeThanFit() {
        IntStream.range(0, 100).forEach(_ -> new PooledConnection());
        var connection = new PooledConnection();
        assertThat(connection.closed).isFalse();

        IntStream.range(0, 100).forEach(_ -> new PooledConnection());

        assertAll(() -> assertThat(connection.closed).isFalse());
    }

    private final class PooledConnection {
        static final long BYTES = 10 << 10;
        final AnonymousMemory.Holder holder;
        boolean closed;
        int turnCount;

        PooledConnection() {
            this("192.0.2.1");
        }

        PooledConnection(String address) {
            holder = memory.createHolder(new InetSocketAddress(InetAddress.ofLiteral(address), 0), this::close);
            holder.addBytes(BYTES);
        }

        private void close() {
            closed = true;
            holder.releaseBytes(BYTES);
        }
    }

    private AnonymousMemory.Holder addHolder(String name, long kibibytes) {
        nowNanos += TimeUnit.MINUTES.toNanos(1);
        AnonymousMemory.Holder holder = memory.createHolder(null, () -> closedNames.add(name));
        holder.addBytes(kibibytes << 10);
        return holder;
    }
}
