package io.sagaledger.gateway;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Properties;

/** The version of this build, from the properties file that Maven fills in. */
public final class BuildVersion {
    private static final String VERSION = loadVersion();

    private BuildVersion() {}

    /**
     * Returns a semantic version such as {@code 0.3.0+1a2b3c4d5e}. The commit ends in {@code .dirty} if tracked files
     * had uncommitted changes, and is absent if the sources were not a Git checkout.
     */
    public static String getVersion() {
        return VERSION;
    }

    static String formatVersion(String projectVersion, String commit) {
        return commit.isEmpty() ? projectVersion : projectVersion + "+" + commit;
    }

    private static String loadVersion() {
        try (InputStream input = Objects.requireNonNull(BuildVersion.class.getResourceAsStream("build.properties"))) {
            Properties properties = new Properties();
            properties.load(input);
            return formatVersion(properties.getProperty("version"), properties.getProperty("commit"));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
