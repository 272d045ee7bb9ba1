package io.sagaledger.replica.routing;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Sends one call to each of several shards or nodes and collects their replies. */
public final class ReplyCollector {
    private ReplyCollector() {}

    public static void collectReplies(
            Set<Integer> targets,
            BiConsumer<Integer, Consumer<Reply>> sender,
            Consumer<Map<Integer, Reply>> onComplete) {
        Map<Integer, Reply> replies = new TreeMap<>();
        if (targets.isEmpty()) {
            onComplete.accept(replies);
        }
        for (int target : targets) {
            sender.accept(target, reply -> {
                replies.put(target, reply);
                if (replies.size() == targets.size()) {
                    onComplete.accept(replies);
                }
            });
        }
    }
}
