package dev.tercet.jvm;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After a failed fsync, Linux keeps the unwritten pages in its cache and marks them clean. A restarted process would
 * read them back and take them for durable, so they must be dropped first. Java has no call for that.
 */
public final class PageCache {
    private static final Logger LOG = LoggerFactory.getLogger(PageCache.class);
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;

    private PageCache() {}

    static void drop(Path file) {
        try {
            advise(file);
        } catch (Throwable failure) {
            LOG.error(
                    "Could not drop {} from the page cache. Reboot the machine before the node starts", file, failure);
        }
    }

    /** For a scrub, which is still worth something without it. */
    public static void dropIfPossible(Path file) {
        try {
            advise(file);
        } catch (Throwable failure) {
            if (Files.exists(file)) {
                LOG.warn(
                        "Could not drop {} from the page cache, so its scrub may not reach the device: {}",
                        file,
                        failure.toString());
            }
        }
    }

    private static void advise(Path file) throws Throwable {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT))
                    .invoke(arena.allocateFrom(file.toString()), O_RDONLY);
            int error = (int)
                    function("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT))
                            .invoke(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
            function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT)).invoke(descriptor);
            if (error != 0) {
                throw new IllegalStateException("posix_fadvise returned " + error);
            }
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
