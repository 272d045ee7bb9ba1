package io.sagaledger.model.operation.transfer;

import io.sagaledger.model.AliasHash;
import io.sagaledger.model.PartyAliases;
import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.FieldSet;
import io.sagaledger.model.api.RequestFields;
import io.sagaledger.model.operation.alias.AliasForms;
import org.jspecify.annotations.Nullable;

/** The parties of a new transfer, as its request names them. One that is named by an alias has the account 0. */
record TransferParties(long payer, long payee, PartyAliases aliases) {
    static final FieldSet PAYEE_ALIAS_FIELDS =
            FieldSet.of(Field.PAYEE_ALIAS, Field.PAYEE_ALIAS_TYPE, Field.PAYEE_ALIAS_VALUE);

    static final FieldSet PAYER_ALIAS_FIELDS =
            FieldSet.of(Field.PAYER_ALIAS, Field.PAYER_ALIAS_TYPE, Field.PAYER_ALIAS_VALUE);

    static TransferParties parseFields(RequestFields fields) {
        AliasHash payerAlias =
                parseAlias(fields, Field.PAYER, Field.PAYER_ALIAS, Field.PAYER_ALIAS_TYPE, Field.PAYER_ALIAS_VALUE);
        if (payerAlias != null && !fields.hasValue(Field.TRANSACTION_ID)) {
            throw fields.createInvalidField(
                    Field.TRANSACTION_ID, "is required with payer_alias, because a key is scoped to an account");
        }
        long payer = payerAlias == null ? fields.getPositiveInteger(Field.PAYER) : 0;
        AliasHash payeeAlias =
                parseAlias(fields, Field.PAYEE, Field.PAYEE_ALIAS, Field.PAYEE_ALIAS_TYPE, Field.PAYEE_ALIAS_VALUE);
        long payee = payeeAlias == null ? CreateTransfer.parsePayee(fields, payer) : 0;
        return new TransferParties(payer, payee, PartyAliases.of(payerAlias, payeeAlias));
    }

    private static @Nullable AliasHash parseAlias(
            RequestFields fields, Field accountField, Field aliasField, Field typeField, Field valueField) {
        if (!fields.hasObject(aliasField)) {
            return null;
        }
        if (fields.hasValue(accountField)) {
            throw fields.createInvalidField(aliasField, "must not be combined with " + accountField.getName());
        }
        return AliasForms.parseFields(fields, typeField, valueField)
                .forms()
                .getFirst()
                .hash();
    }
}
