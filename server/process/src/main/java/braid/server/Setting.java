package braid.server;

import java.util.Locale;
import java.util.function.Function;

/**
 * One of a node's settings.
 *
 * @param parser reads a value, or throws a {@code BraidException} that says what is expected
 */
public record Setting<T>(String name, Function<String, T> parser) {
    /** Narrower than {@code BRAID_}, which the command line uses, and Kubernetes for a service named braid. */
    static final String VARIABLE_PREFIX = "BRAID_CONF_";

    /** Returns the name of this setting in the environment. */
    String variable() {
        return VARIABLE_PREFIX + name.toUpperCase(Locale.ROOT).replace('.', '_');
    }
}
