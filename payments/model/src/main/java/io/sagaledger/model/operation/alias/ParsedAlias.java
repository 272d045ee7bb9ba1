package io.sagaledger.model.operation.alias;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;

/** One stored form of a request's alias, with its normalized {@code value}. Only a gateway holds one. */
public record ParsedAlias(AliasHash hash, String value) {
    static final FieldSet FIELDS = FieldSet.of(Field.TYPE, Field.VALUE);

    @Override
    public String toString() {
        return hash.toApiString();
    }
}
