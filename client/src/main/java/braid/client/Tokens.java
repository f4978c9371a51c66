package braid.client;

import static braid.protocol.Arguments.require;

import braid.host.tls.Secrets;
import braid.model.Right;
import braid.model.Token;
import braid.protocol.SecurityProtocol.CreateToken;
import braid.protocol.SecurityProtocol.ListTokens;
import braid.protocol.SecurityProtocol.RevokeToken;
import braid.protocol.SecurityProtocol.TokenList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Manages the tokens of a secured cluster. Needs the admin right on {@code *}. */
public final class Tokens {
    private final BraidClient client;

    Tokens(BraidClient client) {
        this.client = client;
    }

    /** Makes a token, and returns its secret, which the cluster cannot tell again. */
    public CompletableFuture<String> create(String name, String owner, List<Right> rights) {
        String secret = Secrets.newToken();
        return register(secret, name, owner, rights).thenApply(done -> secret);
    }

    /** Makes a token of a secret from {@link Secrets#newToken()}, for a caller who stores that first. */
    public CompletableFuture<Void> register(String secret, String name, String owner, List<Right> rights) {
        require(Secrets.isToken(secret), "A token's secret must come from Secrets.newToken().");
        return client.admin()
                .once(ticket -> new CreateToken(ticket, new Token(name, owner, Token.hashOf(secret), rights, false)))
                .thenAccept(done -> {});
    }

    public CompletableFuture<List<Token>> list() {
        return client.call(new ListTokens()).thenApply(TokenList::tokens);
    }

    /** Ends a token for good. Each node closes its connections as soon as it hears. */
    public CompletableFuture<Void> revoke(String name) {
        return client.admin().once(ticket -> new RevokeToken(ticket, name)).thenAccept(done -> {});
    }
}
