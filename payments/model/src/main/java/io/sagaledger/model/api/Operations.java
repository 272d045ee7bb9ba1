package io.sagaledger.model.api;

import io.sagaledger.codec.ByteReader;
import io.sagaledger.model.Request;
import io.sagaledger.model.operation.account.CreateAccount;
import io.sagaledger.model.operation.account.Deposit;
import io.sagaledger.model.operation.account.GetAccount;
import io.sagaledger.model.operation.account.GetAccountProfile;
import io.sagaledger.model.operation.account.GetAccounts;
import io.sagaledger.model.operation.account.GetPositions;
import io.sagaledger.model.operation.account.GetUsage;
import io.sagaledger.model.operation.account.ListAccounts;
import io.sagaledger.model.operation.account.ListEntries;
import io.sagaledger.model.operation.account.UpdateAccount;
import io.sagaledger.model.operation.account.Withdraw;
import io.sagaledger.model.operation.alias.CreateAlias;
import io.sagaledger.model.operation.alias.DeleteAlias;
import io.sagaledger.model.operation.alias.GetAlias;
import io.sagaledger.model.operation.alias.ListAliases;
import io.sagaledger.model.operation.alias.ResolveAlias;
import io.sagaledger.model.operation.alias.UpdateAlias;
import io.sagaledger.model.operation.audit.ListAuditLog;
import io.sagaledger.model.operation.audit.RecordAction;
import io.sagaledger.model.operation.cap.BookSettlement;
import io.sagaledger.model.operation.cap.GetExposures;
import io.sagaledger.model.operation.cap.ListSettlements;
import io.sagaledger.model.operation.cap.PutCap;
import io.sagaledger.model.operation.cluster.FencedWrite;
import io.sagaledger.model.operation.cluster.FinalizeFeatureLevel;
import io.sagaledger.model.operation.cluster.GetAudit;
import io.sagaledger.model.operation.cluster.GetStatus;
import io.sagaledger.model.operation.cluster.SetCapacity;
import io.sagaledger.model.operation.fee.GetAccruedFees;
import io.sagaledger.model.operation.fee.SweepFees;
import io.sagaledger.model.operation.group.AwaitGroupMovements;
import io.sagaledger.model.operation.group.CreateTransferGroup;
import io.sagaledger.model.operation.group.GetTransferGroup;
import io.sagaledger.model.operation.group.RetryLeg;
import io.sagaledger.model.operation.history.ExportHistory;
import io.sagaledger.model.operation.history.GetTransferTerms;
import io.sagaledger.model.operation.loss.BeginLossBooking;
import io.sagaledger.model.operation.loss.BookLoss;
import io.sagaledger.model.operation.loss.EndLossBooking;
import io.sagaledger.model.operation.loss.ListLosses;
import io.sagaledger.model.operation.settings.AdoptRetention;
import io.sagaledger.model.operation.settings.CreateOperatorToken;
import io.sagaledger.model.operation.settings.CreateToken;
import io.sagaledger.model.operation.settings.GetRetention;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.settings.ListCurrencies;
import io.sagaledger.model.operation.settings.ListFees;
import io.sagaledger.model.operation.settings.PutAvailability;
import io.sagaledger.model.operation.settings.PutFee;
import io.sagaledger.model.operation.settings.PutParticipant;
import io.sagaledger.model.operation.settings.PutProperty;
import io.sagaledger.model.operation.settings.PutRetention;
import io.sagaledger.model.operation.settings.RegisterCurrency;
import io.sagaledger.model.operation.settings.RetireSigningSecrets;
import io.sagaledger.model.operation.settings.RevokeOperatorToken;
import io.sagaledger.model.operation.settings.RevokeToken;
import io.sagaledger.model.operation.settings.RotateSigningSecret;
import io.sagaledger.model.operation.settings.UpdateParticipant;
import io.sagaledger.model.operation.transaction.ClaimTransaction;
import io.sagaledger.model.operation.transaction.FindClaimHolder;
import io.sagaledger.model.operation.transaction.FindMissingDebit;
import io.sagaledger.model.operation.transaction.GetClaim;
import io.sagaledger.model.operation.transaction.GetMessageOutcome;
import io.sagaledger.model.operation.transaction.RequestOutcomeNotice;
import io.sagaledger.model.operation.transaction.ResolveClaim;
import io.sagaledger.model.operation.transaction.StoreMessageOutcome;
import io.sagaledger.model.operation.transfer.AcceptHold;
import io.sagaledger.model.operation.transfer.CreateRecall;
import io.sagaledger.model.operation.transfer.CreateRefund;
import io.sagaledger.model.operation.transfer.CreateTransfer;
import io.sagaledger.model.operation.transfer.DeclineOfflinePayee;
import io.sagaledger.model.operation.transfer.ExecuteMessage;
import io.sagaledger.model.operation.transfer.FindPayee;
import io.sagaledger.model.operation.transfer.FindRecall;
import io.sagaledger.model.operation.transfer.FindRefundPayer;
import io.sagaledger.model.operation.transfer.FindTransfer;
import io.sagaledger.model.operation.transfer.GetRecallTotal;
import io.sagaledger.model.operation.transfer.GetRefundOriginal;
import io.sagaledger.model.operation.transfer.GetRefundTotal;
import io.sagaledger.model.operation.transfer.GetRefundedAmount;
import io.sagaledger.model.operation.transfer.GetTransfer;
import io.sagaledger.model.operation.transfer.ListEvents;
import io.sagaledger.model.operation.transfer.ListHolds;
import io.sagaledger.model.operation.transfer.ListRecalls;
import io.sagaledger.model.operation.transfer.RecordNoticeDelivered;
import io.sagaledger.model.operation.transfer.RejectHold;
import io.sagaledger.model.operation.transfer.ReleaseHolds;
import io.sagaledger.model.operation.transfer.SearchKey;
import io.sagaledger.model.operation.transfer.SubmitVerdict;
import io.sagaledger.model.operation.transfer.VoidHold;
import io.sagaledger.model.operation.window.CloseWindow;
import io.sagaledger.model.operation.window.GetWindow;
import io.sagaledger.model.operation.window.GetWindowTotals;
import io.sagaledger.model.operation.window.ListWindows;
import java.util.List;

/** The table of all operations. The gateway derives its routes from it, and frames and log entries their decoding. */
public final class Operations {
    public static final List<OperationSpec<?>> ALL = List.of(
            CreateTransfer.SPEC,
            CreateRefund.SPEC,
            CreateRecall.SPEC,
            ExecuteMessage.SPEC,
            FindRecall.SPEC,
            GetRecallTotal.SPEC,
            ListRecalls.SPEC,
            ClaimTransaction.SPEC,
            GetClaim.SPEC,
            FindClaimHolder.SPEC,
            ResolveClaim.SPEC,
            StoreMessageOutcome.SPEC,
            GetMessageOutcome.SPEC,
            RequestOutcomeNotice.SPEC,
            FindMissingDebit.SPEC,
            CreateTransferGroup.SPEC,
            GetTransferGroup.SPEC,
            AwaitGroupMovements.SPEC,
            RetryLeg.SPEC,
            Deposit.SPEC,
            Withdraw.SPEC,
            CreateAccount.SPEC,
            UpdateAccount.SPEC,
            AcceptHold.SPEC,
            RejectHold.SPEC,
            VoidHold.SPEC,
            GetRefundedAmount.SPEC,
            SubmitVerdict.SPEC,
            PutParticipant.SPEC,
            UpdateParticipant.SPEC,
            PutAvailability.SPEC,
            CreateToken.SPEC,
            RevokeToken.SPEC,
            CreateOperatorToken.SPEC,
            RevokeOperatorToken.SPEC,
            RotateSigningSecret.SPEC,
            RetireSigningSecrets.SPEC,
            RecordAction.SPEC,
            ListAuditLog.SPEC,
            PutFee.SPEC,
            PutProperty.SPEC,
            GetAccount.SPEC,
            GetAccountProfile.SPEC,
            ListEntries.SPEC,
            GetTransferTerms.SPEC,
            ExportHistory.SPEC,
            GetTransfer.SPEC,
            GetRefundOriginal.SPEC,
            ListLosses.SPEC,
            BeginLossBooking.SPEC,
            BookLoss.SPEC,
            EndLossBooking.SPEC,
            FindTransfer.SPEC,
            SearchKey.SPEC,
            FindPayee.SPEC,
            ListEvents.SPEC,
            GetSettings.SPEC,
            GetAccounts.SPEC,
            ListAccounts.SPEC,
            GetPositions.SPEC,
            GetUsage.SPEC,
            PutCap.SPEC,
            GetExposures.SPEC,
            BookSettlement.SPEC,
            ListSettlements.SPEC,
            CreateAlias.SPEC,
            UpdateAlias.SPEC,
            DeleteAlias.SPEC,
            GetAlias.SPEC,
            ListAliases.SPEC,
            ResolveAlias.SPEC,
            CloseWindow.SPEC,
            GetWindow.SPEC,
            ListWindows.SPEC,
            GetWindowTotals.SPEC,
            RegisterCurrency.SPEC,
            ListCurrencies.SPEC,
            GetAudit.SPEC,
            GetStatus.SPEC,
            FindRefundPayer.SPEC,
            RecordNoticeDelivered.SPEC,
            DeclineOfflinePayee.SPEC,
            ListHolds.SPEC,
            GetAccruedFees.SPEC,
            SweepFees.SPEC,
            ListFees.SPEC,
            GetRetention.SPEC,
            PutRetention.SPEC,
            AdoptRetention.SPEC,
            FinalizeFeatureLevel.SPEC,
            SetCapacity.SPEC,
            FencedWrite.SPEC,
            ReleaseHolds.SPEC,
            GetRefundTotal.SPEC);

    private Operations() {}

    /** Reads what {@link Request#writeTo} wrote. */
    public static Request readRequest(ByteReader reader) {
        return RequestFormat.INSTANCE.readBody(reader.readByte(), reader.readSlice());
    }
}
