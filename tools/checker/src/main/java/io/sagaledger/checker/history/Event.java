package io.sagaledger.checker.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** One line of a history file. All times are microseconds since the Unix epoch. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
    @JsonSubTypes.Type(Setup.class),
    @JsonSubTypes.Type(Call.class),
    @JsonSubTypes.Type(CreditRace.class),
    @JsonSubTypes.Type(CapMovement.class),
    @JsonSubTypes.Type(CapReading.class),
    @JsonSubTypes.Type(RecallRound.class),
    @JsonSubTypes.Type(AliasUse.class),
    @JsonSubTypes.Type(TransactionUse.class),
    @JsonSubTypes.Type(ApprovalCall.class),
    @JsonSubTypes.Type(StreamDelivery.class),
    @JsonSubTypes.Type(BankPresence.class),
    @JsonSubTypes.Type(FaultInterval.class),
    @JsonSubTypes.Type(SiteFault.class),
    @JsonSubTypes.Type(RunFailure.class),
    @JsonSubTypes.Type(WindowStatement.class),
})
public sealed interface Event
        permits Setup,
                Call,
                CreditRace,
                CapMovement,
                CapReading,
                RecallRound,
                AliasUse,
                TransactionUse,
                ApprovalCall,
                StreamDelivery,
                BankPresence,
                FaultInterval,
                SiteFault,
                RunFailure,
                WindowStatement {}
