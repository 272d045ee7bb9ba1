package io.sagaledger.cli.cluster;

import java.util.List;

/** Says from which logs a forced recovery continues, and what it gives up. */
final class RecoveryPlanReport {
    private RecoveryPlanReport() {}

    static void printPlan(ClusterApi.RecoveryPlan plan) {
        System.out.printf("The recovery continues with the data of %s.%n", String.join(", ", plan.participants()));
        for (String node : plan.omittedNodes()) {
            System.out.printf(
                    "%s does not answer, or has data that an earlier recovery gave up. It can return only empty, with its data set aside.%n",
                    node);
        }
        for (ClusterApi.LogSource log : plan.shards()) {
            if (log.source() == null) {
                System.out.printf("Shard %d starts empty: no participant has any of its data.%n", log.shard());
            } else if (log.blocked()) {
                System.out.printf(
                        "Shard %d continues from %s, and loses any write after %s.%n",
                        log.shard(), log.source(), log.lastEntryTime());
            }
        }
        List<Integer> intactShards = plan.shards().stream()
                .filter(log -> log.source() != null && !log.blocked())
                .map(ClusterApi.LogSource::shard)
                .toList();
        if (!intactShards.isEmpty()) {
            System.out.printf("Shards %s are not blocked, and continue from their greatest logs.%n", intactShards);
        }
    }
}
