package braid.simulation;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** A test of an open bug. It runs, and must fail at the assertion that is described {@code as(SYMPTOM)}. */
@Test
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedToFail.Judge.class)
public @interface ExpectedToFail {
    String SYMPTOM = "the bug's symptom";

    final class Judge implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            try {
                test.proceed();
            } catch (AssertionError failure) {
                if (String.valueOf(failure.getMessage()).contains(SYMPTOM)) {
                    return;
                }
                throw failure;
            }
            throw new AssertionError(
                    "The bug seems to be fixed. Make this an ordinary test, and remove it from the README.");
        }
    }
}
