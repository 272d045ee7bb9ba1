package io.sagaledger.devcluster;

import java.io.File;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that hangs a local node's workers, disk syncs or standard error, or reports its volume as full, for as long as a
 * mapped file says so. The server needs no switch for these faults.
 */
public final class ResourceFaultAgent extends FilterOutputStream implements ClassFileTransformer {
    /** A fault's code in the mapped file is its index. */
    static final List<String> FAULTS = List.of("none", "hang-workers", "hang-disk", "hang-log", "fill-disk");

    private static final long POLL_INTERVAL_NANOS = 10_000_000;

    private static ByteBuffer faultBuffer = ByteBuffer.allocate(1);

    private ResourceFaultAgent(OutputStream standardError) {
        super(standardError);
    }

    public static void premain(String faultFile, Instrumentation instrumentation) throws IOException {
        faultBuffer = mapFault(Path.of(faultFile));
        ResourceFaultAgent agent = new ResourceFaultAgent(System.err);
        System.setErr(new PrintStream(agent, true, StandardCharsets.UTF_8));
        instrumentation.addTransformer(agent);
    }

    static void writeFault(Path faultFile, String fault) throws IOException {
        mapFault(faultFile).put(0, (byte) FAULTS.indexOf(fault));
    }

    private static ByteBuffer mapFault(Path faultFile) throws IOException {
        try (FileChannel channel = FileChannel.open(
                faultFile, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, 1);
        }
    }

    private static boolean isActive(String fault) {
        VarHandle.acquireFence();
        return FAULTS.get(faultBuffer.get(0)).equals(fault);
    }

    /** Called by the transformed classes. */
    public static void waitWhileActive(String fault) {
        while (isActive(fault)) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
    }

    /** Replaces {@code File.getUsableSpace()} in the transformed classes. */
    public static long getUsableSpace(File directory) {
        return isActive("fill-disk") ? 0 : directory.getUsableSpace();
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        waitWhileActive("hang-log");
        out.write(bytes, offset, length);
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader,
            @Nullable String className,
            Class<?> redefinedClass,
            ProtectionDomain domain,
            byte[] bytes) {
        if (className == null
                || !className.startsWith("io/sagaledger/")
                || Stream.of("force", "getUsableSpace", "flushOutput")
                        .noneMatch(new String(bytes, StandardCharsets.ISO_8859_1)::contains)) {
            return null;
        }
        ClassFile classFile = ClassFile.of();
        return classFile.transformClass(
                classFile.parse(bytes), ClassTransform.transformingMethodBodies(ResourceFaultAgent::interceptCall));
    }

    private static void interceptCall(CodeBuilder builder, CodeElement element) {
        String method = element instanceof InvokeInstruction call
                ? call.owner().asSymbol().displayName() + "." + call.name().stringValue()
                : "";
        ClassDesc agent = ClassDesc.of(ResourceFaultAgent.class.getName());
        switch (method) {
            case "File.getUsableSpace" ->
                builder.invokestatic(agent, "getUsableSpace", MethodTypeDesc.ofDescriptor("(Ljava/io/File;)J"));
            case "FileChannel.force", "ShardHost.flushOutput" ->
                builder.ldc(method.equals("FileChannel.force") ? "hang-disk" : "hang-workers")
                        .invokestatic(agent, "waitWhileActive", MethodTypeDesc.ofDescriptor("(Ljava/lang/String;)V"))
                        .with(element);
            default -> builder.with(element);
        }
    }
}
