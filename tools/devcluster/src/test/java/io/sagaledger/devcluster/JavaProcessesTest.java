package io.sagaledger.devcluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class JavaProcessesTest {
    private static final int TIMEOUT_MILLIS = 60_000;

    @Test
    @EnabledOnOs(OS.LINUX)
    void endsChildWhenLauncherIsKilled(@TempDir Path directory) throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            server.setSoTimeout(TIMEOUT_MILLIS);
            Process launcher = startMain(Launcher.class, directory.toString(), Integer.toString(server.getLocalPort()));
            try (Socket child = server.accept()) {
                child.setSoTimeout(TIMEOUT_MILLIS);

                launcher.toHandle().destroyForcibly();

                assertThat(child.getInputStream().read()).isEqualTo(-1);
            }
        }
    }

    private static Process startMain(Class<?> mainClass, String directory, String port) throws IOException {
        return new JavaProcesses(Path.of(directory))
                .startProcess(mainClass.getSimpleName(), List.of(), mainClass.getName(), List.of(directory, port));
    }

    static final class Launcher {
        private Launcher() {}

        public static void main(String[] arguments) throws IOException, InterruptedException {
            startMain(Child.class, arguments[0], arguments[1]).waitFor();
        }
    }

    /** Keeps a connection to the test open until the test closes it or this process is killed. */
    static final class Child {
        private Child() {}

        public static void main(String[] arguments) throws IOException {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[1]))) {
                var _ = socket.getInputStream().read();
            }
        }
    }
}
