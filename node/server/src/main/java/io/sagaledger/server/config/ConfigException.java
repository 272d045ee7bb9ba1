package io.sagaledger.server.config;

/** An invalid configuration. The message names the key or option, and its value unless that can be a secret. */
public final class ConfigException extends IllegalArgumentException {
    public ConfigException(String message) {
        super(message);
    }

    public ConfigException(String message, Throwable cause) {
        super(message, cause);
    }
}
