package io.sagaledger.server.upgrade;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sagaledger.gateway.Release;
import io.sagaledger.server.wire.NodeDescriptionMessage;
import java.io.UncheckedIOException;

/**
 * What a node tells a peer that connects to it.
 *
 * @param activeLevel the highest feature level that the node knows its cluster to use
 */
record NodeDescription(Release release, int activeLevel, long recoveryId) {
    static NodeDescription decode(byte[] bytes) {
        try {
            var message = NodeDescriptionMessage.parseFrom(bytes);
            return new NodeDescription(
                    new Release(message.getVersion(), message.getMinFeatureLevel(), message.getMaxFeatureLevel()),
                    message.getActiveFeatureLevel(),
                    message.getRecoveryId());
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    byte[] encode() {
        return NodeDescriptionMessage.newBuilder()
                .setVersion(release.version())
                .setMinFeatureLevel(release.minFeatureLevel())
                .setMaxFeatureLevel(release.maxFeatureLevel())
                .setActiveFeatureLevel(activeLevel)
                .setRecoveryId(recoveryId)
                .build()
                .toByteArray();
    }
}
