package io.sagaledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accounts, in an unspecified order. {@code nextCursor} is null on the last page. */
public record AccountPage(
        List<Account> accounts, @JsonInclude @Nullable String nextCursor) {}
