package io.rangeview.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the correct behaviour and fails because of a bug in docs/known-issues.md. The test
 * runs, and fails the build if it passes or if it fails in any other way than {@link #message} describes.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
    /** A substring of the failure's message that only the bug produces, such as the description of one assertion. */
    String message();
}
