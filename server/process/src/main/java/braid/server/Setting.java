package braid.server;

import java.util.function.Function;

/**
 * A name that a configuration file may use.
 *
 * @param parser reads a value, or throws a {@code BraidException} that says what is expected
 */
public record Setting<T>(String name, Function<String, T> parser) {}
