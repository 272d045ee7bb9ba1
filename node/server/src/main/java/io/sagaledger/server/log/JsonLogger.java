package io.sagaledger.server.log;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/** Writes each event of level INFO or above as one JSON object on one line. */
@SuppressWarnings("serial") // SLF4J serializes a logger as its name.
final class JsonLogger extends LegacyAbstractLogger {
    private final transient Supplier<PrintStream> output;

    JsonLogger(String name, Supplier<PrintStream> output) {
        this.name = name;
        this.output = output;
    }

    static String formatLine(Level level, String loggerName, String message, @Nullable Throwable error) {
        ObjectNode event = JsonNodeFactory.instance
                .objectNode()
                .put("time", Instant.now().toString())
                .put("level", level.name())
                .put("logger", loggerName)
                .put("thread", Thread.currentThread().getName())
                .put("message", message);
        if (error != null) {
            StringWriter stackTrace = new StringWriter();
            error.printStackTrace(new PrintWriter(stackTrace));
            event.put("stack_trace", stackTrace.toString());
        }
        return event + "\n";
    }

    @Override
    protected void handleNormalizedLoggingCall(
            Level level,
            @Nullable Marker marker,
            String pattern,
            Object @Nullable [] arguments,
            @Nullable Throwable error) {
        String line = formatLine(level, name, MessageFormatter.basicArrayFormat(pattern, arguments), error);
        // LogOutput keeps or drops each write whole, so one write per event leaves no partial object.
        output.get().writeBytes(line.getBytes(StandardCharsets.UTF_8));
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
        return null;
    }

    @Override
    public boolean isTraceEnabled() {
        return false;
    }

    @Override
    public boolean isDebugEnabled() {
        return false;
    }

    @Override
    public boolean isInfoEnabled() {
        // Netty logs a line for each frame of a stream that was reset.
        return !name.startsWith("io.netty.");
    }

    @Override
    public boolean isWarnEnabled() {
        return true;
    }

    @Override
    public boolean isErrorEnabled() {
        return true;
    }
}
