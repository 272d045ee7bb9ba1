package io.sagaledger.model.operation.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sagaledger.model.Metadata;
import io.sagaledger.model.PackedKey;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.TransferAttributes;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.TransferKind;
import io.sagaledger.model.TransferState;
import io.sagaledger.model.View;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.api.RouteCall;
import io.sagaledger.model.api.ShardListCall;
import io.sagaledger.replica.machine.Principal;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HoldListCallTest {
    private static final int SHARD_COUNT = 60;

    @Property(tries = 20)
    void listsEachHoldOnceInPagesThatEscapedMetadataShortens(@ForAll Random random) {
        var attributes = TransferAttributes.of(Metadata.of(Map.of("k", "\u0001".repeat(2_000))), false);
        int[] holdCounts = random.ints(SHARD_COUNT, 0, 5).toArray();
        int pageSize = 1 + random.nextInt(40);

        List<Response.Transfer> listed = new ArrayList<>();
        long cursor = 0;
        do {
            var call = new FakeCall(holdCounts, pageSize);
            call.attributes = attributes;
            Response.HoldPage page = call.readPage(cursor, random);
            cursor = page.nextCursor();
            assertThat(page.holds()).hasSizeLessThanOrEqualTo(2 * Math.ceilDiv(pageSize, 6));
            listed.addAll(page.holds());
        } while (cursor != 0);

        assertThat(listed)
                .doesNotHaveDuplicates()
                .hasSize(IntStream.of(holdCounts).sum());
    }

    @Test
    void countsTheEscapesOfKeyAndReferenceInTheWeight() {
        String escapedText = "\uD842\uDFB7".repeat(255);

        assertThat(ListHolds.getWeight(createHold(0, 1, "k".repeat(255), TransferAttributes.NONE)))
                .isEqualTo(1);
        assertThat(ListHolds.getWeight(createHold(0, 1, escapedText, TransferAttributes.NONE)))
                .isEqualTo(3);
    }

    @Property(tries = 200)
    void listsEachHoldOnceInFullPagesWithBoundedReads(@ForAll Random random) {
        int maxHoldCount = 1 << random.nextInt(9);
        double emptyProbability = random.nextDouble();
        int[] holdCounts = IntStream.range(0, SHARD_COUNT)
                .map(_ -> random.nextDouble() < emptyProbability ? 0 : 1 + random.nextInt(maxHoldCount))
                .toArray();
        int pageSize = 1 + random.nextInt(ListHolds.MAX_PAGE_SIZE);
        List<Response.Transfer> listed = new ArrayList<>();
        long cursor = 0;
        do {
            Response.HoldPage page = new FakeCall(holdCounts, pageSize).readPage(cursor, random);
            cursor = page.nextCursor();
            assertThat(page.holds().size()).isBetween(cursor == 0 ? Math.min(1, listed.size()) : pageSize, pageSize);
            listed.addAll(page.holds());
        } while (cursor != 0);

        assertThat(listed)
                .isEqualTo(IntStream.range(0, SHARD_COUNT)
                        .boxed()
                        .flatMap(shard -> listHolds(shard, 1, holdCounts[shard], TransferAttributes.NONE).stream())
                        .toList());
    }

    private static List<Response.Transfer> listHolds(
            int shard, int firstSlot, int lastSlot, TransferAttributes attributes) {
        return IntStream.rangeClosed(firstSlot, lastSlot)
                .mapToObj(slot -> createHold(shard, slot, "key", attributes))
                .toList();
    }

    /** {@code text} is the key and the reference. */
    private static Response.Transfer createHold(int shard, int slot, String text, TransferAttributes attributes) {
        return new Response.Transfer(
                new TransferId(shard, slot, 0),
                TransferKind.HOLD,
                PackedKey.of(text),
                1,
                2,
                1,
                1,
                1,
                0,
                "EUR",
                TransferState.HELD,
                0,
                null,
                0,
                text,
                null,
                List.of(),
                attributes,
                false,
                0);
    }

    /** Each shard has its holds in the slots from 1, and the replies of a round arrive in any order. */
    private static final class FakeCall implements RouteCall {
        private static final int MAX_ROUND_COUNT = 12;

        private final int[] holdCounts;
        private final int pageSize;
        private final List<Runnable> replies = new ArrayList<>();
        private int requestedCount;
        private View result;
        private TransferAttributes attributes = TransferAttributes.NONE;

        FakeCall(int[] holdCounts, int pageSize) {
            this.holdCounts = holdCounts;
            this.pageSize = pageSize;
        }

        Response.HoldPage readPage(long cursor, Random random) {
            ListHolds.SPEC.routes().getFirst().handler().executeRoute(createFields(cursor), this);
            for (int roundCount = 1; result == null; roundCount++) {
                assertThat(roundCount).isLessThanOrEqualTo(MAX_ROUND_COUNT);
                assertThat(requestedCount).isLessThanOrEqualTo(pageSize + SHARD_COUNT);
                List<Runnable> round = new ArrayList<>(replies);
                replies.clear();
                requestedCount = 0;
                Collections.shuffle(round, random);
                round.forEach(Runnable::run);
            }
            return (Response.HoldPage) result;
        }

        private RequestFields createFields(long cursor) {
            return (RequestFields) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {RequestFields.class},
                    (_, method, arguments) -> switch (method.getName()) {
                        case "getShardCount" -> SHARD_COUNT;
                        case "getIntegerOrDefault" -> arguments[0] == Field.LIMIT ? (long) pageSize : 0L;
                        case "hasValue" -> arguments[0] == Field.CURSOR && cursor != 0;
                        case "getString" -> Long.toString(cursor);
                        default -> false;
                    });
        }

        @Override
        public Principal getPrincipal() {
            return Principal.OPERATOR;
        }

        @Override
        public void submitRequest(Principal principal, Request request, Consumer<Response> callback) {
            ListHolds read = (ListHolds) request;
            requestedCount += read.limit();
            int weight = ListHolds.getWeight(listHolds(0, 1, 1, attributes).getFirst());
            int lastSlot =
                    Math.min(holdCounts[read.shard()], read.firstSlot() + Math.ceilDiv(read.limit(), weight) - 1);
            long nextCursor =
                    lastSlot < holdCounts[read.shard()] ? ShardListCall.encodeCursor(read.shard(), lastSlot + 1) : 0;
            replies.add(() -> callback.accept(new Response.HoldPage(
                    listHolds(read.shard(), read.firstSlot(), lastSlot, attributes), nextCursor)));
        }

        @Override
        public void submitRequest(Request request) {
            throw new AssertionError("unexpected request=" + request);
        }

        @Override
        public void sendView(View view) {
            result = view;
        }
    }
}
