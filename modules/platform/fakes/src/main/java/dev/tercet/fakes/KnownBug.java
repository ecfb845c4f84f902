package dev.tercet.fakes;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows a bug which is still open, and so is expected to fail. It is reported as skipped while it fails
 * for that bug's reason. It fails the build if it passes, or if it fails in any other way.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** The bug's page in journal/bugs/, without ".md". */
    String page();

    /** Words that the message of the failure, or of one of its causes, must contain. */
    String failsWith();
}
