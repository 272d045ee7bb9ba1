package io.sagaledger.devcluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Starts, finds and signals the JVMs of one local cluster. */
final class JavaProcesses {
    static final String CLI_MAIN_CLASS = "io.sagaledger.cli.Main";

    private static final boolean HAS_SETSID = Arrays.stream(
                    System.getenv().getOrDefault("PATH", "").split(":"))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "setsid")));

    /** Runs its arguments, and kills their process group when standard input closes, as it does when the launcher dies. */
    private static final String WATCHDOG_SCRIPT = "exec 3<&0; (read -r _ <&3; kill -KILL 0) & exec \"$@\"";

    private static final Duration EXEC_TIMEOUT = Duration.ofSeconds(1);

    private final Path directory;

    /**
     * Linux schedules each session as one group. With all nodes in one, single threads starve for up to a second near
     * capacity. Every prefix replaces itself with the JVM, which therefore keeps the pid.
     */
    private List<String> commandPrefix = HAS_SETSID ? List.of("setsid", "sh", "-c", WATCHDOG_SCRIPT, "sh") : List.of();

    JavaProcesses(Path directory) {
        this.directory = directory;
    }

    /** Makes each later process outlive this one. Where setsid is missing, as on macOS, they only ignore SIGHUP. */
    void enableDetaching() {

        commandPrefix = List.of(HAS_SETSID ? "setsid" : "nohup");
    }

    Path getLogFile(String name) {
        return directory.resolve("logs").resolve(name + ".log");
    }

    /** Starts a JVM with this process's class path, appending its output to the log file of {@code name}. */
    Process startProcess(String name, List<String> javaOptions, String mainClass, List<String> arguments)
            throws IOException {
        return startProcess(name, System.getProperty("java.class.path"), javaOptions, mainClass, arguments);
    }

    Process startProcess(
            String name, String classPath, List<String> javaOptions, String mainClass, List<String> arguments)
            throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                createMarker(name),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+PerfDisableSharedMem",
                "-Dio.netty.leakDetection.level=disabled"));
        command.addAll(javaOptions);
        command.add(mainClass);
        command.addAll(arguments);
        command.addAll(0, commandPrefix);
        Files.createDirectories(directory.resolve("logs"));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(getLogFile(name).toFile()));
        builder.environment().put("CLASSPATH", classPath);
        return builder.start();
    }

    /** Returns the process if it still runs as {@code name} of this cluster, so that a reused pid is never signalled. */
    @Nullable
    ProcessHandle findProcess(String name, long pid) {
        return pid <= 0
                ? null
                : ProcessHandle.of(pid)
                        .filter(process -> readCommandLine(process).contains(createMarker(name) + " "))
                        .orElse(null);
    }

    /** Linux shows no arguments while a process replaces its program, as each part of {@code commandPrefix} does. */
    private static String readCommandLine(ProcessHandle process) {
        long deadlineNanos = System.nanoTime() + EXEC_TIMEOUT.toNanos();
        while (true) {
            String commandLine = process.info().commandLine().orElse("");
            if (commandLine.contains(" ")
                    || !process.isAlive()
                    || isZombie(process)
                    || System.nanoTime() > deadlineNanos) {
                return commandLine;
            }
            LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
        }
    }

    private String createMarker(String name) {
        return "-Dsagaledger.process=" + directory.resolve(name);
    }

    /** Sends a signal to all processes with one command, so that they get it at nearly the same time. */
    static void sendSignal(String signal, List<ProcessHandle> processes) throws IOException, InterruptedException {
        if (!processes.isEmpty()) {
            String pids = processes.stream()
                    .map(process -> Long.toString(process.pid()))
                    .collect(Collectors.joining(" "));
            new ProcessBuilder("sh", "-c", "kill -%s %s".formatted(signal, pids))
                    .start()
                    .waitFor();
        }
    }

    /** Sends SIGSTOP. On Linux it also waits until each process has stopped, because its threads run on until one of them gets the signal. */
    static void pauseProcesses(List<ProcessHandle> processes) throws IOException, InterruptedException {
        sendSignal("STOP", processes);
        for (ProcessHandle process : processes) {
            while (isRunnable(process)) {
                Thread.sleep(1);
            }
        }
    }

    private static boolean isRunnable(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
                    .anyMatch(line -> line.matches("State:\\s+[RS] .*"));
        } catch (IOException _) {
            // The process has exited, or the system has no /proc.
            return false;
        }
    }

    /** Kills the processes and waits until they have released their files and ports. */
    static void killProcesses(List<ProcessHandle> processes) throws InterruptedException {
        processes.forEach(ProcessHandle::destroyForcibly);
        awaitExit(processes);
    }

    /** Sends SIGTERM to the processes and waits until they have exited. */
    static void stopGracefully(List<ProcessHandle> processes) throws InterruptedException {
        processes.forEach(ProcessHandle::destroy);
        awaitExit(processes);
    }

    private static void awaitExit(List<ProcessHandle> processes) throws InterruptedException {
        while (processes.stream().anyMatch(process -> process.isAlive() && !isZombie(process))) {
            Thread.sleep(10);
        }
    }

    /** In a container without an init process, an orphan stays a zombie for ever. */
    private static boolean isZombie(ProcessHandle process) {
        try {
            String status = Files.readString(Path.of("/proc", Long.toString(process.pid()), "status"));
            return status.contains("State:\tZ") && status.contains("Threads:\t1\n");
        } catch (IOException _) {
            return false;
        }
    }
}
