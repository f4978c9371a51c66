package braid.access;

import braid.access.AccessProtocol.FindPermit;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Token;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.Recover;
import braid.wire.Records;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Lets a token that the catalog cannot confirm force a recovery, if an operator has made a file in a node's data folder.
 * The file's name is a hash of the token and the plan, so one that is left lying allows nothing else.
 */
final class RecoveryPermit {
    private static final String PREFIX = "allow-recovery-";
    private static final int HASH_CHARS = 20;

    private final NodeContext context;

    RecoveryPermit(NodeContext context) {
        this.context = context;
        context.dispatcher().serve(FindPermit.class, (link, find) -> findHere(find.hash()));
    }

    /** Completes as soon as the token is confirmed, or a node has the file. */
    CompletableFuture<Void> require(Token token, Recover request, CompletableFuture<?> confirmation) {
        String plan =
                HexFormat.of().formatHex(Records.encode(Recover.class, request).copy());
        String hash = Token.hashOf(token.hash() + plan).substring(0, HASH_CHARS);
        Stream<CompletableFuture<Done>> searches = Stream.concat(
                        Stream.of(context.self()),
                        context.catalog().members().stream().map(member -> member.node()))
                .distinct()
                .map(node -> context.peers().call(node, new FindPermit(hash)));
        CompletableFuture<Void> allowed = new CompletableFuture<>();
        List<CompletableFuture<Void>> proofs = Stream.concat(Stream.of(confirmation), searches)
                .map(proof -> proof.thenRun(() -> allowed.complete(null)))
                .toList();
        Futures.whenDone(
                context.loop(),
                Futures.all(proofs),
                all -> {},
                lack -> allowed.completeExceptionally(refusal(token, hash)));
        return allowed;
    }

    private CompletableFuture<Done> findHere(String hash) {
        return context.host()
                .worker("tokens")
                .submit(() -> context.host().disk().list(PREFIX))
                .thenCompose(names -> names.contains(PREFIX + hash)
                        ? CompletableFuture.completedFuture(new Done())
                        : Futures.refused(ErrorCode.NOT_FOUND, "This node's data folder has no such file."));
    }

    private static BraidException refusal(Token token, String hash) {
        return new BraidException(
                ErrorCode.FORBIDDEN,
                ("The catalog cannot confirm that token '%s' is still valid. To allow this plan, make an empty file named"
                                + " %s in the data folder of a surviving node, and run the command again.")
                        .formatted(token.name(), PREFIX + hash));
    }
}
