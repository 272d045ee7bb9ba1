package io.sagaledger.engine.context;

import io.sagaledger.replica.machine.FeatureLevel;

/**
 * The rules that differ between feature levels. A log entry is applied under the rules of the level at which it was written, so
 * the result of a method never changes for a released level.
 */
public enum LevelRules {
    LEVEL_1,
    LEVEL_2,
    LEVEL_3,
    LEVEL_4,
    LEVEL_5,
    LEVEL_6;

    /** Only tests of a future release have a level above {@link FeatureLevel#LATEST}. */
    static LevelRules forLevel(int featureLevel) {
        return switch (featureLevel) {
            case FeatureLevel.LEVEL_1 -> LEVEL_1;
            case FeatureLevel.LEVEL_2 -> LEVEL_2;
            case FeatureLevel.LEVEL_3 -> LEVEL_3;
            case FeatureLevel.LEVEL_4 -> LEVEL_4;
            case FeatureLevel.LEVEL_5 -> LEVEL_5;
            default -> LEVEL_6;
        };
    }

    private boolean isAtLeast(LevelRules level) {
        return compareTo(level) >= 0;
    }

    // Accounts

    /** Returns whether a limit records who set it. Otherwise each counts as the operator's. */
    public boolean recordsLimitAuthor() {
        return isAtLeast(LEVEL_2);
    }

    /** Returns whether the operator's freeze or closure compensates the account's sagas that are still approving. */
    public boolean endsApprovalsOnFreeze() {
        return isAtLeast(LEVEL_2);
    }

    /** Returns whether each party keeps its own status and limits. Otherwise the operator's change replaces the participant's. */
    public boolean separatesControls() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether a freeze or closure of level 1 has ended the account's approving sagas too. */
    public boolean enforcesLevel1Freezes() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether a settled payment is added to the positions of its participants. */
    public boolean countsPositions() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether the account rows have the same order on every replica. */
    public boolean ordersAccounts() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether an update increments the account's version. */
    public boolean countsAccountUpdates() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether a new account needs an ISO 4217 or a registered currency. */
    public boolean checksCurrencies() {
        return isAtLeast(LEVEL_3);
    }

    /**
     * Returns whether an amount that an account's row cannot store is refused. Release 0.3.0 halts at such an entry, so no replica has
     * another result for it. The earlier releases stored larger amounts, so a refusal would differ from what they applied.
     */
    public boolean refusesOverflows() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether an update is refused after one of the same account or setting that reached a node later. */
    public boolean refusesOvertakenUpdates() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether an update of an alias or a setting can expect a version, and no update's key depends on that version. */
    public boolean hasUpdateConditions() {
        return isAtLeast(LEVEL_6);
    }

    // Idempotency keys

    /** Returns whether the spellings of a key are one key, and a key that a header cannot carry is refused. */
    public boolean normalizesKeys() {
        return isAtLeast(LEVEL_2);
    }

    // Sagas

    /** Returns whether a snapshot has the open transfer groups and their branches. */
    public boolean hasTransferGroups() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether new holds and refunds have the definitions of level 1. */
    public boolean usesLevel1Definitions() {
        return this == LEVEL_1;
    }

    /** Returns whether the payer's shard authorizes an accept or a reject. Otherwise the gateway did so before it submitted it. */
    public boolean authorizesHoldDecisions() {
        return isAtLeast(LEVEL_2);
    }

    /** Returns whether a notice has its transfer's kind, currency, reason and details. */
    public boolean describesNotices() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether a refund records that the operator started it, and whether the operator had frozen its payer. */
    public boolean recordsRefundExemptions() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether an expired group names its first leg that was not ready. Otherwise it names the first whose expiry was reported. */
    public boolean namesFirstUnreadyLeg() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether a suspension aborts the participant's undecided groups, and is confirmed only once its groups have ended. */
    public boolean endsGroupsOnSuspension() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether a payer's shard can settle on an attestation of the payee, so that a closure or a suspension needs a barrier. */
    public boolean sendsIrrevocableCredits() {
        return isAtLeast(LEVEL_5);
    }

    /** Returns whether a snapshot has the allowances and pools of net debit caps, and the settlements. */
    public boolean enforcesCaps() {
        return isAtLeast(LEVEL_5);
    }

    /** Returns whether a snapshot has the aliases. */
    public boolean storesAliases() {
        return isAtLeast(LEVEL_5);
    }

    // History

    /** Returns whether the audit log omits the repeated creation of an account. */
    public boolean omitsRepeatedCreations() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether transfers and entries are stored as rows. Otherwise they are records of bytes. */
    public boolean storesHistoryRows() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether a settle entry also stands for the hold entry of a transfer that is held and settled by one command. */
    public boolean impliesHoldEntries() {
        return isAtLeast(LEVEL_5);
    }

    /** Returns whether the history has a sparse index of each account's entries. */
    public boolean indexesEntries() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether the history has a record of each operator's write. */
    public boolean recordsOperatorWrites() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether the history has a record of each hold that becomes held. */
    public boolean recordsHoldNotices() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether a snapshot has the grants of transaction ids. */
    public boolean hasTransactionIds() {
        return isAtLeast(LEVEL_5);
    }

    /** Returns whether transfers and entries are stamped with a settlement window, and a snapshot has the windows. */
    public boolean hasWindows() {
        return isAtLeast(LEVEL_5);
    }

    // Recovery

    /** Returns whether a lost credit is repeated, and every loss is remembered, without a limit of count or age, until it is repaired. */
    public boolean repairsLosses() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether a shard remembers the legs that it pays after their coordinator may have lost the group, so that a retry adopts them. */
    public boolean recordsUnconfirmedLegs() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether the surviving legs of a lost group are remembered until its retry. Otherwise they expire after 91 days. */
    public boolean keepsSurvivingLegs() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether a shard stores the sequences that it skips, so that a coordinator keeps the keys of the groups with a lost leg. */
    public boolean recordsLostSequences() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether the number of accounts at each generation tells the older accounts from the newer. Otherwise up to 65,536 newer ones are listed. */
    public boolean countsAccountsAtGenerations() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether a step request has its sender's log time, and a reconciliation allows for the lead that a shard has observed. */
    public boolean measuresPeerLead() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether an issuance pool is computed again from the shards' totals after a recovery. */
    public boolean recountsIssuance() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether the retry of a missing debit completes at once or has no effect. Otherwise it runs every step again, and can be compensated. */
    public boolean completesMissingDebits() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether a shard defers each abort that a peer's findings could contradict. Otherwise its owner delays all timers, and freezes. */
    public boolean defersAborts() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether a committed leg that has lost its vote is paid despite a later limit, a status that its payer's participant has set, or a restriction of its payee. */
    public boolean paysRestrictedCommittedLegs() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether the credit entry of a leg can store its group's number, which proves the commit after a recovery has lost the leg. */
    public boolean storesGroupNumbers() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether a payment to an alias counts as the retry of a missing debit to another account only while nothing else can have its key. */
    public boolean expiresAliasRetries() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether the link between the two ids of a retried missing debit is permanent. Otherwise it expires after 91 days. */
    public boolean keepsRetriedLosses() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether a reconciliation restores the lost claims of surviving transfers. */
    public boolean restoresLostClaims() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether the booking of a loss counts as a payment between its account and the payee of the loss. */
    public boolean countsBookingsInPositions() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether every window after a recovery is marked until the operator has skipped the ids of the lost ones. */
    public boolean marksReusedWindowIds() {
        return isAtLeast(LEVEL_6);
    }

    // Identifiers

    /** Returns whether counters jump in a new generation, beyond the values that lost entries can have issued. */
    public boolean skipsLostIdentifiers() {
        return isAtLeast(LEVEL_3);
    }

    // Capacity

    /** Returns whether a freeze ends approving sagas in the order of an index. The order of their activation needs a scan of all. */
    public boolean endsApprovalsInSlotOrder() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether a quota's free units go to all waiting shards before any gets a surplus, and a denial takes two recalls. */
    public boolean confirmsQuotaDenials() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether a quota is denied only after a recall during which no shard could raise its usage. */
    public boolean deniesQuotasExactly() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether a restriction beyond the disk share stores its key or is refused. Otherwise it is applied without its key. */
    public boolean storesRestrictionKeys() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether a shard stores how long its slowest recent group took, so that the history keeps that group's first leg. */
    public boolean retainsFirstLegs() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether a participant's share of a nearly full heap or disk also depends on how much it has recently added. */
    public boolean limitsRecentGrowth() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether the last part of the heap is kept for the participants that use little of it. */
    public boolean reservesHeapForLightParticipants() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether the notices for a credit endpoint count against the payers' participants that caused them. */
    public boolean chargesNoticesToPayers() {
        return isAtLeast(LEVEL_4);
    }

    /** Returns whether a signed-off participant may pay between its own accounts. */
    public boolean exemptsOwnPaymentsFromSignOff() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether the notices for a credit endpoint also have a share of the heap for all payers together. */
    public boolean boundsCreditEndpointNotices() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether a new credit approval fails the undecided groups whose legs have skipped it, and waits for their end. */
    public boolean endsGroupsOnCreditApproval() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether a cap declines only after a round that began after the debit had arrived. */
    public boolean declinesAfterNewRound() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether a hold, refund or leg finds its payee's participant before it waits for approval, also without a cap. */
    public boolean findsPayeeBeforeApproval() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether a cap's pool counts exactly. Otherwise its amounts wrap around at 2^63. */
    public boolean countsCapsExactly() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether a shard can ask for several units of a quota together, as the legs of a group need. */
    public boolean requestsQuotaCounts() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether a participant's accounts, sagas and refund counters have one share of the heap. Otherwise each has its own. */
    public boolean combinesHeapShares() {
        return isAtLeast(LEVEL_3);
    }

    /** Returns whether a notice to a payer stores the payee's participant, and one to a payee how long its verdict took. */
    public boolean storesPayeeFieldsInNotices() {
        return isAtLeast(LEVEL_5);
    }

    /** Returns whether a snapshot has the rejections of messages whose creation time was too far ahead. */
    public boolean keepsEarlyRejections() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether the grant of a claim covers only the transfers of the claim's participant. */
    public boolean bindsGrantsToParticipants() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether every write of a pacs.004 is part of an {@code ExecuteMessage}, which stores its outcome. */
    public boolean storesReturnOutcomes() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether the sender of a pacs.008 gets no notice of a saga that ends without its claim. */
    public boolean omitsUnclaimedNotices() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether the amount of a new recall includes the refunds of its original that are still in flight. */
    public boolean recallsPendingRefunds() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether a suspended participant's new recalls and aliases are refused, like its new accounts. */
    public boolean refusesSuspendedCreations() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether a settlement is refused if its window already has one in the same direction. */
    public boolean settlesWindowsOnce() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether shards that have confirmed the current settings get only the new version of a jump, instead of the whole settings. */
    public boolean sendsVersionJumps() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether the barrier of a closure leaves the attestations of aliases valid. */
    public boolean separatesAliasBuckets() {
        return isAtLeast(LEVEL_6);
    }

    /** Returns whether tables shrink periodically in log time. */
    public boolean shrinksTables() {
        return isAtLeast(LEVEL_2);
    }

    /** Returns whether the bytes of each participant's recent history are counted. */
    public boolean countsRecentHistory() {
        return isAtLeast(LEVEL_2);
    }
}
