package braid.source;

import braid.catalog.Catalog;
import braid.catalog.Kind;
import braid.link.LinkProtocol.Hello;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Right;
import braid.model.Token;
import braid.protocol.SourceProtocol.SourceSpec;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A source, as the catalog has it.
 *
 * @param identity the ticket of the request that added it
 * @param beginning how its present history began
 * @param revision drawn anew with each change that its node must act on
 * @param tokenHash that of the secret with which its present run writes, or empty until the run has claimed it
 */
public record Source(
        SourceSpec spec, long identity, Beginning beginning, Wish wish, int node, long revision, String tokenHash) {
    public static final Kind<Source> KIND = new Kind<>("source/", Source.class);

    /** No name of a user's token starts so. */
    private static final String TOKEN_PREFIX = "(source ";

    public enum Wish {
        RUN,
        PAUSE,
        DROP
    }

    /**
     * An add or a repair, after which the source has a new slot and copies its tables.
     *
     * @param ticket that of the request
     * @param losses stands for the restores and forced recoveries that the cluster had been through by then
     */
    public record Beginning(long ticket, int losses) {
        static Beginning now(long ticket, Catalog catalog) {
            return new Beginning(ticket, lossesOf(catalog));
        }

        public boolean followsLoss() {
            return losses != 0;
        }

        boolean precedesLossIn(Catalog catalog) {
            return losses != lossesOf(catalog);
        }

        private static int lossesOf(Catalog catalog) {
            return catalog.checksumOfRecovery(catalog.recoveries().size());
        }
    }

    static List<Source> allIn(Catalog catalog) {
        return catalog.all(KIND, "");
    }

    static Source named(String name, Catalog catalog) {
        Source source = catalog.get(KIND, name);
        if (source == null) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND, "There is no source named '" + name + "'. See 'braid source list'.");
        }
        return source;
    }

    /** Returns the token of a source's present run, which has rights on that source's tables alone. */
    public static @Nullable Token tokenWith(String hash, Catalog catalog) {
        return allIn(catalog).stream()
                .filter(source -> source.tokenHash.equals(hash))
                .map(source -> new Token(
                        TOKEN_PREFIX + source.name() + ")",
                        TOKEN_PREFIX + source.name() + ")",
                        hash,
                        List.of(new Right(Right.Level.ADMIN, source.spec.tableNamed("*"))),
                        false))
                .findAny()
                .orElse(null);
    }

    /** Returns why a writer's name is not for the holder of a token, or null if it is no source's or that holder's own. */
    public static @Nullable BraidException refusalOfWriter(String name, Supplier<String> tokenHash, Catalog catalog) {
        Source owner = catalog.get(KIND, name.substring(name.lastIndexOf('.') + 1));
        return owner == null || !owner.spec.writerName().equals(name) || owner.tokenHash.equals(tokenHash.get())
                ? null
                : new BraidException(
                        ErrorCode.CONFLICT,
                        "The writer '%s' belongs to the source '%s', and ends with it. Choose another name."
                                .formatted(name, owner.name()));
    }

    /** Returns whether a client is the present run of a source. */
    public static boolean isClient(Hello client, Catalog catalog) {
        return !client.token().isEmpty() && tokenWith(Token.hashOf(client.token()), catalog) != null;
    }

    public static boolean owns(Token token) {
        return token.name().startsWith(TOKEN_PREFIX);
    }

    public String name() {
        return spec.name();
    }

    Source revised(Beginning begun, Wish wished, int holder, long drawn) {
        return new Source(spec, identity, begun, wished, holder, drawn, "");
    }

    Source revised(SourceSpec settings, int holder, long drawn) {
        return new Source(settings, identity, beginning, wish, holder, drawn, "");
    }

    Source claimedWith(String hash) {
        return new Source(spec, identity, beginning, wish, node, revision, hash);
    }
}
