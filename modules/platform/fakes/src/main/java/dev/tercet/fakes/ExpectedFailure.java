package dev.tercet.fakes;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Runs the tests that are marked {@link KnownBug}. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        KnownBug bug = method.getExecutable().getAnnotation(KnownBug.class);
        run(test, bug.page(), bug.failsWith());
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(test, method, context);
    }

    static void run(Invocation<Void> test, String page, String failsWith) throws Throwable {
        try {
            test.proceed();
        } catch (Throwable failure) {
            if (mentions(failure, failsWith)) {
                throw new TestAbortedException("It fails as expected. See journal/bugs/" + page + ".md", failure);
            }
            throw failure;
        }
        throw new AssertionError("This test was expected to fail. If the bug is fixed, remove @KnownBug, and update"
                + " journal/bugs/" + page + ".md and README.md");
    }

    private static boolean mentions(Throwable failure, String words) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (String.valueOf(cause.getMessage()).contains(words)) {
                return true;
            }
        }
        return false;
    }
}
