package io.sagaledger.server;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initializes the classes that the training of the ahead-of-time cache used. The JVM compiles a trained method ahead of its first
 * call only after every class that it depends on is initialized, which would otherwise need the first requests (journal/aot-cache.md).
 */
final class ClassPreloader {
    private static final String CLASS_LIST_PROPERTY = "sagaledger.preloadedClasses";
    private static final Logger LOG = LoggerFactory.getLogger(ClassPreloader.class);

    private ClassPreloader() {}

    /** Must run before the node's threads start, because two threads that initialize a cycle of classes can deadlock. */
    static void initializeClasses() throws IOException {
        String classList = System.getProperty(CLASS_LIST_PROPERTY);
        if (classList == null) {
            LOG.info(
                    "Starting without an ahead-of-time cache, so the first load is slower. `sagaledger train` creates one.");
            return;
        }
        // This encoding decodes every byte, so damage only yields the name of a missing class.
        for (String className : Files.readAllLines(Path.of(classList), StandardCharsets.ISO_8859_1)) {
            try {
                Class.forName(className);
            } catch (ClassNotFoundException | LinkageError error) {
                // Libraries probe for optional features with classes whose initialization fails.
                LOG.debug("Skipping class={}: {}", className, error.toString());
            }
        }
    }
}
