package dev.tercet.jvm;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The system calls of Linux that Java lacks. Each returns -1 if it fails. They may be used only if {@link #IS_KNOWN}. */
final class Linux {
    private static final String ARCHITECTURE = System.getProperty("os.arch");
    private static final boolean ARM = ARCHITECTURE.equals("aarch64");

    /** The numbers of calls and flags differ by architecture. */
    static final boolean IS_KNOWN =
            System.getProperty("os.name").equals("Linux") && (ARM || ARCHITECTURE.equals("amd64"));

    private static final int OPENAT = ARM ? 56 : 257;
    private static final int CLOSE = ARM ? 57 : 3;
    private static final int PREADV = ARM ? 69 : 295;
    private static final int MMAP = ARM ? 222 : 9;
    private static final int IO_URING_SETUP = 425;
    private static final int IO_URING_ENTER = 426;
    private static final int AT_FDCWD = -100;
    private static final int O_DIRECT = ARM ? 0x10000 : 0x4000;
    private static final int O_CLOEXEC = 0x80000;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_SHARED_POPULATE = 0x8001;
    private static final int IORING_ENTER_GETEVENTS = 1;

    private Linux() {}

    /** For reads that pass by the operating system's cache. */
    static int openDirect(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            return (int) call(
                    OPENAT, AT_FDCWD, arena.allocateFrom(file.toString()).address(), O_DIRECT | O_CLOEXEC, 0, 0, 0);
        }
    }

    static void close(int descriptor) {
        call(CLOSE, descriptor, 0, 0, 0, 0, 0);
    }

    /** @param pieces the address of so many of {@code iovec} */
    static int read(int descriptor, long offset, long pieces, int count) {
        return (int) call(PREADV, descriptor, pieces, count, offset, 0, 0);
    }

    static long map(int descriptor, long offset, long bytes) {
        return call(MMAP, 0, bytes, PROT_READ_WRITE, MAP_SHARED_POPULATE, descriptor, offset);
    }

    static int setUpRing(int depth, long parameters) {
        return (int) call(IO_URING_SETUP, depth, parameters, 0, 0, 0, 0);
    }

    /** Returns how many requests it took. It may return before the awaited number have completed. */
    static int enterRing(int ring, int unsubmitted, int awaited) {
        return (int) call(IO_URING_ENTER, ring, unsubmitted, awaited, IORING_ENTER_GETEVENTS, 0, 0);
    }

    private static long call(long number, long a, long b, long c, long d, long e, long f) {
        try {
            return (long) Libc.SYSCALL.invokeExact(number, a, b, c, d, e, f);
        } catch (Throwable cause) {
            throw new IllegalStateException("cannot make system call " + number, cause);
        }
    }

    /** A class of its own, so that other systems never look the function up. */
    private static final class Libc {
        @SuppressWarnings("restricted")
        static final MethodHandle SYSCALL = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                        FunctionDescriptor.of(
                                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                        Linker.Option.firstVariadicArg(1));
    }
}
