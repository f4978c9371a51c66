package braid.host.tls;

import braid.host.real.NetworkOptions;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a client needs for a secured cluster: the certificate by which it knows the nodes, and its token. */
public final class Credentials {
    public static final Credentials NONE = new Credentials(NetworkOptions.DEFAULT, "");

    public static final String CA = "BRAID_CA";
    public static final String TOKEN = "BRAID_TOKEN";
    public static final String TOKEN_FILE = "BRAID_TOKEN_FILE";

    private final NetworkOptions network;
    private final String token;

    private Credentials(NetworkOptions network, String token) {
        this.network = network;
        this.token = token;
    }

    /** Takes the cluster's {@code ca.pem}, and a token's secret. */
    public static Credentials of(Path ca, String token) {
        if (!token.isEmpty() && !Secrets.isToken(token)) {
            throw new BraidException(
                    ErrorCode.UNAUTHENTICATED,
                    "That is not a token. One is 'braid_' and 64 hexadecimal digits, as 'braid token create' gave it.");
        }
        return new Credentials(Tls.forClient(ca), token);
    }

    /** Reads {@value #CA}, and {@value #TOKEN_FILE} or else {@value #TOKEN}. With none set, returns {@link #NONE}. */
    public static Credentials from(Map<String, String> environment) {
        String token = setting(environment.get(TOKEN_FILE))
                .map(Credentials::tokenIn)
                .or(() -> setting(environment.get(TOKEN)))
                .orElse("");
        Optional<Path> ca = setting(environment.get(CA)).map(Path::of);
        if (ca.isEmpty() && !token.isEmpty()) {
            throw onlyOverTls();
        }
        return ca.map(file -> of(file, token)).orElse(NONE);
    }

    public static BraidException onlyOverTls() {
        return new BraidException(
                ErrorCode.INVALID_ARGUMENT,
                "A token is sent only over TLS. Name the cluster's ca.pem with --ca or " + CA + ", or give no token.");
    }

    /** Returns the options for a loop whose connections go to the cluster. */
    public NetworkOptions network() {
        return network;
    }

    public String token() {
        return token;
    }

    private static String tokenIn(String file) {
        String token = Secrets.read(Path.of(file));
        if (token.isEmpty()) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "The token file " + file + " is empty.");
        }
        return token;
    }

    private static Optional<String> setting(@Nullable String value) {
        return Optional.ofNullable(value).map(String::strip).filter(text -> !text.isEmpty());
    }
}
