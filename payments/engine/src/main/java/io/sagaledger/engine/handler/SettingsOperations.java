package io.sagaledger.engine.handler;

import io.sagaledger.engine.context.SettingsChannel;
import io.sagaledger.engine.state.MachineState;
import io.sagaledger.model.Request;
import io.sagaledger.model.Response;
import io.sagaledger.model.Retention;
import io.sagaledger.model.Settings;
import io.sagaledger.model.operation.cluster.SetCapacity;
import io.sagaledger.model.operation.settings.GetRetention;
import io.sagaledger.model.operation.settings.GetSettings;
import io.sagaledger.model.operation.settings.ListCurrencies;
import io.sagaledger.model.operation.settings.ListFees;
import io.sagaledger.replica.machine.ApplyResult;

/** Reads and changes the settings on the control shard, and any shard's capacity. */
final class SettingsOperations {
    private final MachineState state;

    SettingsOperations(MachineState state) {
        this.state = state;
    }

    /** Answers once every shard enforces the change. */
    ApplyResult applyWrite(Request.SettingsWrite write) {
        Response response = state.settings.applyWrite(write, state.context.getTimeMillis());
        if (response == null) {
            return new ApplyResult.Resubmit(true);
        }
        return response instanceof Response.SettingsExcerpt(Settings excerpt)
                ? new ApplyResult.Pending(SettingsChannel.getWaitKey(excerpt.version()), _ -> response)
                : new ApplyResult.Ready(response);
    }

    ApplyResult setCapacity(Caller caller, SetCapacity request) {
        state.capacity.setCapacity(request.capacity());
        return Caller.NO_RESULT;
    }

    ApplyResult getSettings(Caller caller, GetSettings request) {
        Settings settings = state.settings.getSettings();
        return new ApplyResult.Ready(
                new Response.CurrentSettings(settings.version() > request.knownVersion() ? settings : Settings.EMPTY));
    }

    ApplyResult listCurrencies(Caller caller, ListCurrencies request) {
        Settings settings = state.settings.getSettings();
        return new ApplyResult.Ready(new Response.SettingsExcerpt(
                settings.createEmptyExcerpt().withRegisteredCurrencies(settings.registeredCurrencies())));
    }

    ApplyResult listFees(Caller caller, ListFees request) {
        Settings settings = state.settings.getSettings();
        return new ApplyResult.Ready(
                new Response.SettingsExcerpt(settings.createEmptyExcerpt().withFees(settings.fees())));
    }

    ApplyResult getRetention(Caller caller, GetRetention request) {
        Settings excerpt = state.settings.getSettings().createEmptyExcerpt();
        Retention retention = state.getRetention();
        return new ApplyResult.Ready(new Response.SettingsExcerpt(
                excerpt.withRetention(caller.principal().isOperator() ? retention : retention.withArchiveUrl(null))));
    }
}
