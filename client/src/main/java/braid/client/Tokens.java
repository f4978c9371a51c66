package braid.client;

import static braid.protocol.Arguments.require;

import braid.host.tls.Secrets;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Right;
import braid.model.Token;
import braid.protocol.SecurityProtocol.AdmitHost;
import braid.protocol.SecurityProtocol.CreateToken;
import braid.protocol.SecurityProtocol.ListTokens;
import braid.protocol.SecurityProtocol.RevokeToken;
import braid.protocol.SecurityProtocol.Revoked;
import braid.protocol.SecurityProtocol.TokenList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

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

    /** Lets a host's nodes join although the cluster does not know its certificate. A waiting node logs the hash to give. */
    public CompletableFuture<Void> admitHost(String certificate) {
        return client.call(new AdmitHost(certificate)).thenAccept(done -> {});
    }

    public CompletableFuture<List<Token>> list() {
        return client.call(new ListTokens()).thenApply(TokenList::tokens);
    }

    /**
     * Ends a token for good, and completes once no node serves it. While a node is down or cut off, that takes a minute,
     * whatever the client's timeout.
     */
    public CompletableFuture<Void> revoke(String name) {
        return revoke(name, unconfirmed -> {});
    }

    /** Does the same, and every few seconds passes on the nodes that it waits for, on the client's own thread. */
    public CompletableFuture<Void> revoke(String name, Consumer<List<Integer>> onWait) {
        return askToRevoke(name).thenCompose(revoked -> awaitAll(name, revoked.unconfirmed(), onWait));
    }

    private CompletableFuture<Revoked> askToRevoke(String name) {
        return client.admin().once(ticket -> new RevokeToken(ticket, name));
    }

    private CompletableFuture<Void> awaitAll(String name, List<Integer> unconfirmed, Consumer<List<Integer>> onWait) {
        if (unconfirmed.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        onWait.accept(unconfirmed);
        return askToRevoke(name)
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof BraidException why
                        ? Futures.refused(
                                why.code(),
                                "Token '%s' is revoked, but the nodes %s may serve it for up to a minute. The wait for them has failed: %s"
                                        .formatted(name, unconfirmed, why.getMessage()))
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(revoked -> awaitAll(name, revoked.unconfirmed(), onWait));
    }
}
