package io.sagaledger.engine.group;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of the groups in which each account pays or is paid. An account has one doubly linked list of undecided groups and one of
 * committed groups, so no update depends on the number of its groups.
 */
final class AccountGroupIndex {
    private final LongObjectHashMap<AccountLists> listsByAccount = new LongObjectHashMap<>();

    /** By group number, the first of the group's nodes, or null if it has no account. */
    private final LongObjectHashMap<@Nullable Node> undecidedNodes = new LongObjectHashMap<>();

    private final LongObjectHashMap<@Nullable Node> committedNodes = new LongObjectHashMap<>();

    private static final class AccountLists {
        final long account;

        @Nullable
        Node undecidedHead;

        @Nullable
        Node committedHead;

        AccountLists(long account) {
            this.account = account;
        }
    }

    private static final class Node {
        final long groupNumber;
        final AccountLists lists;
        final @Nullable Node nextOfGroup;

        @Nullable
        Node previous;

        @Nullable
        Node next;

        Node(long groupNumber, AccountLists lists, @Nullable Node nextOfGroup) {
            this.groupNumber = groupNumber;
            this.lists = lists;
            this.nextOfGroup = nextOfGroup;
        }

        /** Returns this node, as the new head of the list that starts with {@code head}. */
        Node linkBefore(@Nullable Node head) {
            previous = null;
            next = head;
            if (head != null) {
                head.previous = this;
            }
            return this;
        }

        void unlink() {
            if (next != null) {
                next.previous = previous;
            }
            if (previous != null) {
                previous.next = next;
            } else if (lists.undecidedHead == this) {
                lists.undecidedHead = next;
            } else {
                lists.committedHead = next;
            }
        }
    }

    /** Adds a new, undecided group. {@code accounts} may have duplicates. */
    void addGroup(long groupNumber, LongArrayList accounts) {
        Node first = null;
        for (int index = 0; index < accounts.size(); index++) {
            AccountLists lists = getOrCreateLists(accounts.get(index));
            if (lists.undecidedHead == null || lists.undecidedHead.groupNumber != groupNumber) {
                first = new Node(groupNumber, lists, first);
                lists.undecidedHead = first.linkBefore(lists.undecidedHead);
            }
        }
        undecidedNodes.put(groupNumber, first);
    }

    private AccountLists getOrCreateLists(long account) {
        int slot = listsByAccount.indexOf(account);
        if (listsByAccount.indexExists(slot)) {
            return listsByAccount.indexGet(slot);
        }
        var lists = new AccountLists(account);
        listsByAccount.indexInsert(slot, account, lists);
        return lists;
    }

    /** Does nothing unless the group is undecided. */
    void commitGroup(long groupNumber) {
        int slot = undecidedNodes.indexOf(groupNumber);
        if (!undecidedNodes.indexExists(slot)) {
            return;
        }
        Node first = undecidedNodes.indexRemove(slot);
        committedNodes.put(groupNumber, first);
        for (Node node = first; node != null; node = node.nextOfGroup) {
            node.unlink();
            node.lists.committedHead = node.linkBefore(node.lists.committedHead);
        }
    }

    void removeGroup(long groupNumber) {
        Node first = committedNodes.remove(groupNumber);
        for (Node node = first != null ? first : undecidedNodes.remove(groupNumber);
                node != null;
                node = node.nextOfGroup) {
            node.unlink();
            if (node.lists.undecidedHead == null && node.lists.committedHead == null) {
                listsByAccount.remove(node.lists.account);
            }
        }
    }

    boolean hasUndecidedGroup(long[] accounts) {
        return !undecidedNodes.isEmpty()
                && Arrays.stream(accounts).anyMatch(account -> findHead(account, false) != null);
    }

    /** Returns the distinct numbers of the {@code committed} or undecided groups of {@code accounts}, in ascending order. */
    long[] listGroupNumbers(boolean committed, long... accounts) {
        LongArrayList groupNumbers = new LongArrayList();
        for (long account : accounts) {
            for (Node node = findHead(account, committed); node != null; node = node.next) {
                groupNumbers.add(node.groupNumber);
            }
        }
        return groupNumbers.stream().sorted().distinct().toArray();
    }

    /** Returns the numbers of all committed groups, in ascending order. */
    long[] listCommittedGroupNumbers() {
        long[] groupNumbers = committedNodes.keys().toArray();
        Arrays.sort(groupNumbers);
        return groupNumbers;
    }

    private @Nullable Node findHead(long account, boolean committed) {
        AccountLists lists = listsByAccount.get(account);
        if (lists == null) {
            return null;
        }
        return committed ? lists.committedHead : lists.undecidedHead;
    }
}
