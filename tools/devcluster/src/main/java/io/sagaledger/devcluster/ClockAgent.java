package io.sagaledger.devcluster;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that adds the offset in a mapped file to every {@code System.currentTimeMillis()} call in sagaledger's
 * classes. It gives a local node a wrong wall clock without a switch in the server or a change to the host's clock.
 */
public final class ClockAgent implements ClassFileTransformer {
    private static final String CLOCK_METHOD = "currentTimeMillis";
    private static final VarHandle OFFSET_MILLIS =
            MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private static ByteBuffer offsetBuffer = ByteBuffer.allocateDirect(Long.BYTES);

    private ClockAgent() {}

    public static void premain(String offsetFile, Instrumentation instrumentation) throws IOException {
        offsetBuffer = mapOffset(Path.of(offsetFile));
        instrumentation.addTransformer(new ClockAgent());
    }

    /** Replaces {@code System.currentTimeMillis()} in the transformed classes. */
    public static long readShiftedMillis() {
        return System.currentTimeMillis() + (long) OFFSET_MILLIS.getVolatile(offsetBuffer, 0);
    }

    static void writeOffset(Path offsetFile, long offsetMillis) throws IOException {
        OFFSET_MILLIS.setVolatile(mapOffset(offsetFile), 0, offsetMillis);
    }

    private static ByteBuffer mapOffset(Path offsetFile) throws IOException {
        try (FileChannel channel = FileChannel.open(
                offsetFile, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
        }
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
                || !new String(bytes, StandardCharsets.ISO_8859_1).contains(CLOCK_METHOD)) {
            return null;
        }
        ClassFile classFile = ClassFile.of();
        return classFile.transformClass(
                classFile.parse(bytes), ClassTransform.transformingMethodBodies(ClockAgent::redirectClockCall));
    }

    private static void redirectClockCall(CodeBuilder builder, CodeElement element) {
        if (element instanceof InvokeInstruction call
                && call.owner().name().equalsString("java/lang/System")
                && call.name().equalsString(CLOCK_METHOD)) {
            builder.invokestatic(ClassDesc.of(ClockAgent.class.getName()), "readShiftedMillis", call.typeSymbol());
        } else {
            builder.with(element);
        }
    }
}
