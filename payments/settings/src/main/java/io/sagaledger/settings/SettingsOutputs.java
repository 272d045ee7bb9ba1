package io.sagaledger.settings;

import io.sagaledger.codec.ByteWriter;
import io.sagaledger.model.Request;
import io.sagaledger.model.Settings;

/** What a shard's copy of the settings sends and reports. */
public interface SettingsOutputs {
    /** Sends a change from the control shard to every account shard. */
    void broadcastChange(Request.SettingsWrite write);

    /** Sends the control shard's whole settings to every account shard. */
    void broadcastSnapshot(Settings settings);

    /** Like {@link #broadcastSnapshot}, if each account shard has {@code settings} except for their version and feature level. */
    void broadcastVersionJump(Settings settings);

    /** Tells the control shard that this account shard has applied {@code version}. */
    void sendConfirmation(long version);

    /** Reports, on the control shard, that every shard enforces {@code version}. Called in the order of the versions. */
    void onVersionEnforced(long version);

    /** Returns the shard's active feature level. */
    int getFeatureLevel();

    /** Adds a change of replicated state to the shard's state hash. */
    void hashChange(long position, ByteWriter bytes);
}
