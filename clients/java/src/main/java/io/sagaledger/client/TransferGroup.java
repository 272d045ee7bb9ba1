package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transfer group. A decline is {@code COMPENSATED} with the {@code reason} of the leg at index {@code failedLeg}.
 *
 * @param state {@code APPROVING} until every leg has ended
 * @param missingLegs the indexes that {@code legs} lacks, because a forced recovery lost them or the retention deleted them
 */
public record TransferGroup(
        String id,
        Transfer.State state,
        @JsonInclude @Nullable String reason,
        @JsonInclude @Nullable Integer failedLeg,
        List<Transfer> legs,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<Integer> missingLegs) {}
