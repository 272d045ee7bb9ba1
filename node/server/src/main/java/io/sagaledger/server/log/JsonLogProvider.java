package io.sagaledger.server.log;

import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Binds SLF4J to {@link JsonLogger}. */
public final class JsonLogProvider implements SLF4JServiceProvider {
    private final IMarkerFactory markerFactory = new BasicMarkerFactory();

    @Override
    public ILoggerFactory getLoggerFactory() {
        // NodeProcess replaces System.err after the first loggers exist.
        return name -> new JsonLogger(name, () -> System.err);
    }

    @Override
    public IMarkerFactory getMarkerFactory() {
        return markerFactory;
    }

    @Override
    public MDCAdapter getMDCAdapter() {
        return new NOPMDCAdapter();
    }

    @Override
    public String getRequestedApiVersion() {
        return "2.0";
    }

    @Override
    public void initialize() {}
}
