package io.sagaledger.engine.message;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.codec.MalformedDataException;
import io.sagaledger.model.AccountStatus;
import io.sagaledger.model.KeyCodec;
import io.sagaledger.model.Limits;
import io.sagaledger.model.Patch;
import io.sagaledger.model.Request;
import io.sagaledger.model.Settings;
import io.sagaledger.model.TransferId;
import io.sagaledger.model.api.Level2Requests;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.settings.PutProperty;
import io.sagaledger.model.operation.settings.RevokeToken;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRefund;

/** Reads the writes in the log entries and channel messages of level 1: a type code, then the components without a length. */
public final class Level1Requests {
    private Level1Requests() {}

    public static Request readWrite(ByteReader reader) {
        int typeCode = reader.readByte();
        return switch (typeCode) {
            case 1 -> Level2Requests.readTransfer(reader);
            case 2 ->
                new CreateRefund(
                        reader.readVarLong(),
                        KeyCodec.readKey(reader),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        TransferId.readFrom(reader),
                        reader.readVarLong(),
                        reader.readVarLong());
            case 3 -> new Deposit(reader.readVarLong(), KeyCodec.readKey(reader), reader.readVarLong());
            case 4 -> new Withdraw(reader.readVarLong(), KeyCodec.readKey(reader), reader.readVarLong());
            case 5 ->
                new CreateAccount(
                        reader.readVarLong(),
                        reader.readString(),
                        reader.readNullableString(),
                        reader.readVarLong(),
                        Limits.readFrom(reader));
            case 6 ->
                new UpdateAccount(
                        reader.readVarLong(),
                        reader.readNullableCode(AccountStatus.CODES),
                        reader.readNullable(Limits::readFrom));
            case 7 -> new AcceptHold(TransferId.readFrom(reader), reader.readVarLong());
            case 8 -> Level2Requests.readReject(reader);
            case 9 -> Level2Requests.readVerdict(reader);
            case 10 ->
                new PutParticipant(reader.readString(), Patch.of(reader.readNullableString()), reader.readString());
            case 11 -> new CreateToken(reader.readString(), reader.readString());
            case 12 -> new RevokeToken(reader.readString(), reader.readVarInt());
            case 13 -> new PutFee(reader.readString(), Settings.FeeSchedule.readFrom(reader));
            case 14 -> new PutProperty(reader.readString(), reader.readNullableString(), reader.readString());
            default -> throw new MalformedDataException("typeCode=%d is not a write of level 1".formatted(typeCode));
        };
    }
}
