package io.sagaledger.bench.scheme;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The indexes of the generators that run one bank. Every generator of a run computes the same roles.
 *
 * @param senders each sends an equal part of the bank's payments and reads
 * @param receivers each has one message stream per site. The first, which is the only one of a bank that does not pull, has its endpoint.
 * @param followers by partition of the bank's events
 */
record BankRoles(List<Integer> senders, List<Integer> receivers, List<Integer> followers) {
    // The parts of a generator's CPU time per payment.
    private static final double SENDER_COST = 0.55;
    private static final double RECEIVER_COST = 0.25;
    private static final double FOLLOWER_COST = 0.2;

    private static final int SENDER_PARTS_PER_GENERATOR = 4;
    private static final double MAX_PAYMENT_RATE_PER_RECEIVER = 50_000;
    private static final double MAX_EVENT_RATE_PER_FOLLOWER = 40_000;

    /** With five sites, their streams are within the highest {@code max_streams}. */
    private static final int MAX_RECEIVER_COUNT = 10;

    private static final int MAX_FOLLOWER_COUNT = 20;

    /** A small bank costs connections even without traffic, as much as this part of all payments. */
    private static final double IDLE_BANK_SHARE = 0.000_05;

    private record Task(double cost, List<Integer> generators) {}

    /** What the roles of a bank depend on. */
    record Demand(double share, boolean pulls, boolean small) {}

    /** {@code demands} are in descending order of their shares, and {@code rate} is that of all generators. */
    static List<BankRoles> assignRoles(List<Demand> demands, double rate, int generatorCount) {
        List<BankRoles> roles = new ArrayList<>();
        List<Task> tasks = new ArrayList<>();
        double[] costs = new double[generatorCount];
        double[] smallBankCosts = new double[generatorCount];
        int senderPartCount = 0;
        for (Demand demand : demands) {
            double share = demand.share();
            if (demand.small()) {
                List<Integer> generator = List.of(addToMinimum(smallBankCosts, share + IDLE_BANK_SHARE));
                roles.add(new BankRoles(generator, generator, generator));
                continue;
            }
            var bank = new BankRoles(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
            roles.add(bank);
            int senderCount = (int) Math.ceil(share * generatorCount * SENDER_PARTS_PER_GENERATOR);
            for (int part = 0; part < senderCount; part++) {
                var task = new Task(SENDER_COST * share / senderCount, bank.senders);
                // Every generator sends for a large bank, so each of its workers has a bank to send for.
                if (senderPartCount++ < generatorCount) {
                    assignTask(task, costs);
                } else {
                    tasks.add(task);
                }
            }
            int receiverCount =
                    countParts(share * rate / MAX_PAYMENT_RATE_PER_RECEIVER, demand.pulls() ? MAX_RECEIVER_COUNT : 1);
            addTasks(tasks, RECEIVER_COST * share, receiverCount, bank.receivers);
            // A payment within the bank has one event.
            int followerCount =
                    countParts(share * (2 - share) * rate / MAX_EVENT_RATE_PER_FOLLOWER, MAX_FOLLOWER_COUNT);
            addTasks(tasks, FOLLOWER_COST * share, followerCount, bank.followers);
        }
        tasks.sort(Comparator.comparingDouble(Task::cost).reversed());
        tasks.forEach(task -> assignTask(task, costs));
        return roles;
    }

    /** Adds {@code amount} to the first of the least {@code values}, and returns its index. */
    static int addToMinimum(double[] values, double amount) {
        int minimumIndex = 0;
        for (int index = 1; index < values.length; index++) {
            minimumIndex = values[index] < values[minimumIndex] ? index : minimumIndex;
        }
        values[minimumIndex] += amount;
        return minimumIndex;
    }

    /** Returns the positions of {@code generatorIndex} in {@code generators}. */
    static int[] listParts(List<Integer> generators, int generatorIndex) {
        return IntStream.range(0, generators.size())
                .filter(part -> generators.get(part) == generatorIndex)
                .toArray();
    }

    /** The generator that creates the bank and changes its settings. */
    int getOwner() {
        return receivers.getFirst();
    }

    boolean includesGenerator(int generatorIndex) {
        return senders.contains(generatorIndex)
                || receivers.contains(generatorIndex)
                || followers.contains(generatorIndex);
    }

    /** Returns whether {@code generatorIndex} gets every request to the bank, and so knows each payment's due time. */
    boolean isOnlyReceiver(int generatorIndex) {
        for (int receiver : receivers) {
            if (receiver != generatorIndex) {
                return false;
            }
        }
        return true;
    }

    private static int countParts(double load, int maxCount) {
        return Math.clamp((long) Math.ceil(load), 1, maxCount);
    }

    private static void addTasks(List<Task> tasks, double cost, int partCount, List<Integer> generators) {
        for (int part = 0; part < partCount; part++) {
            tasks.add(new Task(cost / partCount, generators));
        }
    }

    private static void assignTask(Task task, double[] costs) {
        task.generators().add(addToMinimum(costs, task.cost()));
    }
}
