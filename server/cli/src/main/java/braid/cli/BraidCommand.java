package braid.cli;

import braid.host.tls.Credentials;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * A command that does something, rather than only holding others. It returns its exit code, or throws a
 * {@link BraidException}.
 */
abstract class BraidCommand implements Callable<Integer> {
    private static final String DEFAULT_SERVER = "127.0.0.1:7400";

    @Spec
    @SuppressWarnings("NullAway.Init") // Picocli sets it.
    CommandSpec spec;

    final Terminal terminal() {
        return root().terminal;
    }

    final Output output() {
        return new Output(terminal().out(), root().json);
    }

    /** Returns whether this command can work on a cluster that {@code --server} names. */
    boolean canConnect() {
        return false;
    }

    /** Returns the value of {@code --server}, if that was given. */
    final Optional<String> givenServers() {
        return Optional.ofNullable(root().servers);
    }

    String servers() {
        return givenServers().or(() -> variable("BRAID_SERVER")).orElse(DEFAULT_SERVER);
    }

    /** Returns what the options, or else the environment, give for a secured cluster. */
    final Credentials credentials() {
        Map<String, String> given = new HashMap<>(terminal().environment());
        Optional.ofNullable(root().ca).ifPresent(file -> given.put(Credentials.CA, file));
        Optional.ofNullable(root().tokenFile).ifPresent(file -> given.put(Credentials.TOKEN_FILE, file));
        return Credentials.from(given);
    }

    final Optional<String> variable(String name) {
        return Optional.ofNullable(terminal().environment().get(name)).filter(value -> !value.isBlank());
    }

    static BraidException invalid(String message) {
        return new BraidException(ErrorCode.INVALID_ARGUMENT, message);
    }

    private Braid root() {
        return (Braid) spec.root().userObject();
    }
}
