package io.sagaledger.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Calls Linux's {@code posix_fadvise}, for which the JDK has no API. */
final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
    private static final MethodHandle FADVISE = linkFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);

    private PageCache() {}

    /** Evicts the clean pages of a range. It is only advice, so error codes are ignored. */
    static void evictRange(Path path, long position, long length) {
        // A FileChannel does not expose its descriptor, but all descriptors of a file share its cached pages.
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY);
            if (descriptor >= 0) {
                int _ = (int) FADVISE.invokeExact(descriptor, position, length, POSIX_FADV_DONTNEED);
                int _ = (int) CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot call posix_fadvise for path=" + path, cause);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
