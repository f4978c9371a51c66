package braid.access;

import static braid.catalog.Schema.TOKEN;
import static braid.protocol.Arguments.require;

import braid.access.AccessProtocol.DeclareFirstToken;
import braid.catalog.Catalog;
import braid.catalog.Kind;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.model.Right;
import braid.model.Right.Level;
import braid.model.Token;
import braid.peer.NodeContext;
import braid.protocol.SecurityProtocol.CreateToken;
import braid.protocol.SecurityProtocol.ListTokens;
import braid.protocol.SecurityProtocol.RevokeToken;
import braid.protocol.SecurityProtocol.TokenList;
import braid.source.Source;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tokens in the catalog. A revoked one is listed for some minutes. Then only its name and hash stay, so that neither is used again.
 */
final class TokenStore {
    /** By node. Hosts that were set up apart have different first tokens, and a list or a revocation must cover all. */
    private static final Kind<DeclareFirstToken> FIRST = new Kind<>("first-token/", DeclareFirstToken.class);

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.@-]{0,63}");
    private static final Pattern NAMES = Pattern.compile("\\*|[A-Za-z0-9_.-]{1," + Limits.NAME_CHARS + "}\\*?");
    static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");
    private static final int MAX_RIGHTS = 256;
    private static final int MAX_BYTES = 512 << 10;

    private static final long FORGETTING_MICROS = 300_000_000;

    private final Catalog catalog;
    private final Security security;
    private final Suspension suspension;

    private Set<Token> revokedLastRound = Set.of();

    TokenStore(Catalog catalog, Security security, Suspension suspension) {
        this.catalog = catalog;
        this.security = security;
        this.suspension = suspension;
    }

    void serve(Editor editor, Revocations revocations) {
        suspension.serve(editor, () -> all().stream().map(Token::name).collect(Collectors.toSet()));
        editor.serve(
                CreateToken.class,
                request -> editor.order(
                        subject(request.token().name()), request.ticket(), draft -> create(draft, request.token())));
        editor.serve(
                RevokeToken.class,
                request -> editor.orderUrgently(
                                subject(request.name()), request.ticket(), draft -> revoke(draft, request.name()))
                        .thenCompose(done -> revocations.spread(hashesOf(request.name()))));
        editor.serve(ListTokens.class, request -> editor.decide(draft -> new TokenList(all())));
        editor.serve(DeclareFirstToken.class, first -> editor.edit(draft -> draft.put(FIRST, first.node(), first)));
        editor.whileLeading(FORGETTING_MICROS, () -> forgetRevoked(editor));
        editor.whileLeading(FORGETTING_MICROS, () -> forgetRemovedNodes(editor));
    }

    /** Sees to it, from now on, that the catalog knows this node's first token. */
    void declareFirst(NodeContext context) {
        DeclareFirstToken own =
                new DeclareFirstToken(context.self(), security.first().hash());
        Declaration.keep(
                context, () -> own.equals(catalog.get(FIRST, own.node())) ? Optional.empty() : Optional.of(own));
    }

    private CompletableFuture<?> forgetRemovedNodes(Editor editor) {
        List<DeclareFirstToken> gone = catalog.all(FIRST, "").stream()
                .filter(first -> !isMember(first.node()))
                .toList();
        return gone.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : editor.edit(draft -> gone.forEach(first -> draft.remove(FIRST, first.node())));
    }

    private boolean isMember(int node) {
        return catalog.members().stream().anyMatch(member -> member.node() == node);
    }

    private Stream<Token> firstTokens() {
        Token own = security.first();
        Stream<Token> declared = catalog.all(FIRST, "").stream()
                .filter(first -> isMember(first.node()))
                .map(first -> new Token(own.name(), own.owner(), first.hash(), own.rights(), false));
        return Stream.concat(Stream.of(own), declared).distinct();
    }

    private static boolean isForgotten(Token token) {
        return token.owner().isEmpty();
    }

    /** A first token is in the nodes' own files, and stays listed. */
    private CompletableFuture<?> forgetRevoked(Editor editor) {
        List<Token> revoked = catalog.all(TOKEN, "").stream()
                .filter(token -> token.revoked()
                        && !isForgotten(token)
                        && !token.name().equals(security.first().name()))
                .toList();
        List<Token> due = revoked.stream().filter(revokedLastRound::contains).toList();
        revokedLastRound = Set.copyOf(revoked);
        return due.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : editor.edit(draft -> due.forEach(token ->
                        draft.put(TOKEN, token.hash(), new Token(token.name(), "", token.hash(), List.of(), true))));
    }

    /** Returns the token with a hash, as this node's copy of the catalog has it. */
    @Nullable
    Token find(String hash) {
        Token stored = catalog.get(TOKEN, hash);
        if (stored != null) {
            return stored;
        }
        Token ofSource = Source.tokenWith(hash, catalog);
        if (ofSource != null) {
            return ofSource;
        }
        return hash.equals(security.frontends().hash())
                ? security.frontends()
                : firstTokens()
                        .filter(first -> first.hash().equals(hash))
                        .findAny()
                        .orElse(null);
    }

    boolean isOfFrontends(Token token) {
        return token.equals(security.frontends());
    }

    /** Returns why a token is not served although it is not known to be revoked, or null. */
    @Nullable
    BraidException suspensionOf(Token token) {
        return isOfFrontends(token) || Source.owns(token) ? null : suspension.refusalOf(token.name());
    }

    private List<Token> all() {
        List<Token> tokens = new ArrayList<>(catalog.all(TOKEN, ""));
        tokens.removeIf(TokenStore::isForgotten);
        firstTokens().filter(first -> catalog.get(TOKEN, first.hash()) == null).forEach(tokens::add);
        tokens.sort(Comparator.comparing(Token::name));
        return tokens;
    }

    private void create(Draft draft, Token token) {
        validate(token);
        List<Token> all = all();
        if (all.contains(token)) {
            return;
        }
        if (Stream.concat(all.stream(), catalog.all(TOKEN, "").stream())
                .anyMatch(other ->
                        other.name().equals(token.name()) || other.hash().equals(token.hash()))) {
            throw new BraidException(
                    ErrorCode.ALREADY_EXISTS,
                    "There is or was a token '%s'. Choose another name, and give the same --owner to keep its groups."
                            .formatted(token.name()));
        }
        if (all.stream()
                                .filter(other -> !other.revoked())
                                .mapToInt(TokenStore::bytesOf)
                                .sum()
                        + bytesOf(token)
                > MAX_BYTES) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE,
                    "The tokens take %d KiB, their limit. Let the processes of one service share a token."
                            .formatted(MAX_BYTES >> 10));
        }
        draft.put(TOKEN, token.hash(), token);
        suspension.accept(draft, List.of(token.name()));
    }

    private void revoke(Draft draft, String name) {
        List<Token> all = all();
        List<Token> named =
                all.stream().filter(token -> token.name().equals(name)).toList();
        if (named.isEmpty()) {
            throw new BraidException(ErrorCode.NOT_FOUND, "No token has that name. See 'braid token list'.");
        }
        if (all.stream().noneMatch(token -> !named.contains(token) && token.mayEverywhere(Level.ADMIN))) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "'" + name + "' is the last token that can make others. First create one with --admin '*'.");
        }
        named.stream()
                .filter(token -> !token.revoked())
                .forEach(token -> draft.put(TOKEN, token.hash(), token.asRevoked()));
    }

    private List<String> hashesOf(String name) {
        return all().stream()
                .filter(token -> token.name().equals(name))
                .map(Token::hash)
                .toList();
    }

    private static String subject(String name) {
        return "token '" + name + "'";
    }

    private static void validate(Token token) {
        require(
                NAME.matcher(token.name()).matches()
                        && NAME.matcher(token.owner()).matches(),
                "A token's name and owner have 1 to 64 of the letters A to Z, digits, '_', '.', '@' and '-', and start"
                        + " with none of the last three.");
        require(HASH.matcher(token.hash()).matches() && !token.revoked(), "A new token needs the hash of a secret.");
        require(
                !token.rights().isEmpty() && token.rights().size() <= MAX_RIGHTS,
                "A token has 1 to %d rights. Give --read, --write, --admin or --see.",
                MAX_RIGHTS);
        for (Right right : token.rights()) {
            require(
                    NAMES.matcher(right.names()).matches(),
                    "'%s' is neither the name of a table or feed, nor the start of one and a *.",
                    right.names());
        }
    }

    private static int bytesOf(Token token) {
        return Records.encode(Token.class, token).length();
    }
}
