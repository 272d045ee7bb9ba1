package io.sagaledger.server.log;

import org.slf4j.event.Level;

/** The format of a node's log. */
public enum LogFormat {
    TEXT,
    JSON;

    /** Selects this format for the process. It must precede the first use of SLF4J, which binds its provider once. */
    public void selectProvider() {
        if (this == JSON) {
            System.setProperty("slf4j.provider", JsonLogProvider.class.getName());
            // SLF4J would announce the provider in a line of text.
            System.setProperty("slf4j.internal.verbosity", "WARN");
        }
    }

    /** Formats a warning of {@link LogOutput}. Text is written in fragments, so the line before it may be incomplete. */
    String formatOutputWarning(String message) {
        return switch (this) {
            case TEXT -> "%n%s%n".formatted(message);
            case JSON -> JsonLogger.formatLine(Level.WARN, LogOutput.class.getName(), message, null);
        };
    }
}
