package braid.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.access.AccessProtocol.AcceptTokens;
import braid.catalog.Kind;
import braid.host.Disk;
import braid.host.Worker;
import braid.link.Futures;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.protocol.Arguments;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends all tokens when the catalog may have lost a revocation. No token can end that, since any may be the revoked
 * one. So an operator names the good ones in a file in a node's data folder.
 */
final class Suspension {
    private static final Logger LOG = LoggerFactory.getLogger(Suspension.class);

    /** There is one, named by the empty string, for as long as any token is suspended. */
    private static final Kind<State> STATE = new Kind<>("suspension/", State.class);

    /** White space, a byte order mark, or a comment. */
    private static final Pattern BETWEEN_NAMES = Pattern.compile("[\\s\\uFEFF]+|#.*");

    private static final String ALL = "*";
    private static final long LOOK_MICROS = 500_000;
    private static final int MAX_FILE_BYTES = 1 << 20;

    /** The id is random and part of the file's name, so that a file that was left lying accepts nothing later. */
    private record State(int id, List<String> accepted) {
        String file() {
            return "accept-tokens-%08x".formatted(id);
        }

        String explanation() {
            return "suspended, since a restore or a recovery of the catalog may have lost revocations. To accept tokens,"
                    + " write their names, or * for all, to a file named " + file()
                    + " in the data folder of any node.";
        }
    }

    private final NodeContext context;
    private Runnable onBegun = () -> {};
    private @Nullable State state;
    private List<String> lastRead = List.of();
    private List<String> lastRefused = List.of();

    Suspension(NodeContext context) {
        this.context = context;
        context.catalog().onChange(this::follow);
        follow();
    }

    void serve(Editor editor, Supplier<Set<String>> tokenNames) {
        editor.onLoss(
                draft -> draft.put(STATE, "", new State(context.loop().random().nextInt(), List.of())));
        editor.serve(
                AcceptTokens.class,
                request -> editor.edit(draft -> {
                    if (state != null && state.id == request.suspension()) {
                        requireKnown(request.names(), tokenNames.get());
                        accept(draft, request.names());
                    }
                }));
        look();
    }

    /** A stray word can reverse what the others mean. It is not repeated, since it may be a secret. */
    private static void requireKnown(List<String> words, Set<String> known) {
        for (int i = 0; i < words.size(); i++) {
            Arguments.require(
                    words.get(i).equals(ALL) || known.contains(words.get(i)),
                    "Word %d is not the name of a token.",
                    i + 1);
        }
    }

    void onBegun(Runnable listener) {
        onBegun = listener;
    }

    /** Returns why no token at all is served, or null. */
    @Nullable
    String outage() {
        return state != null && state.accepted.isEmpty() ? describe() : null;
    }

    @Nullable
    String describe() {
        return state == null
                ? null
                : (state.accepted.isEmpty() ? "All tokens are " : "All tokens but those accepted or made since are ")
                        + state.explanation();
    }

    /** Returns why a token is not served, or null if it is. A client may wait for the operator, so it can retry. */
    @Nullable
    BraidException refusalOf(String name) {
        return state == null || state.accepted.contains(name)
                ? null
                : new BraidException(ErrorCode.UNAVAILABLE, "Token '" + name + "' is " + state.explanation());
    }

    void accept(Draft draft, List<String> names) {
        if (state != null && names.contains(ALL)) {
            draft.remove(STATE, "");
        } else if (state != null) {
            List<String> accepted = Stream.concat(state.accepted.stream(), names.stream())
                    .distinct()
                    .toList();
            draft.put(STATE, "", new State(state.id, accepted));
        }
    }

    private void follow() {
        State before = state;
        state = context.catalog().get(STATE, "");
        if (state != null && (before == null || before.id != state.id)) {
            LOG.warn("Tokens are {}", state.explanation());
            onBegun.run();
        }
    }

    private void look() {
        Runnable again = () -> context.loop().schedule(LOOK_MICROS, this::look);
        if (state == null) {
            again.run();
        } else {
            Futures.whenDone(context.loop(), passOn(state), done -> again.run(), refusal -> {
                warnOnce(refusal);
                again.run();
            });
        }
    }

    private void warnOnce(BraidException refusal) {
        if (refusal.code() == ErrorCode.INVALID_ARGUMENT && !lastRead.equals(lastRefused)) {
            lastRefused = lastRead;
            LOG.warn("The file accept-tokens has accepted nothing. {} Correct it.", refusal.getMessage());
        }
    }

    private CompletableFuture<?> passOn(State now) {
        Worker worker = context.host().worker("tokens");
        Disk disk = context.host().disk();
        return worker.submit(() -> namesIn(disk, now.file()))
                .thenApply(names -> lastRead = names)
                .thenCompose(names -> names.isEmpty()
                        ? completedFuture(true)
                        : context.leaders()
                                .call(new AcceptTokens(now.id, names))
                                .thenCompose(done -> worker.submit(() -> {
                                    if (names.equals(namesIn(disk, now.file()))) {
                                        disk.delete(now.file());
                                    }
                                    return true;
                                })));
    }

    /** An operator's file may belong to another user, which is no reason to stop. Blocks. */
    private static List<String> namesIn(Disk disk, String name) {
        try (Disk.File file = disk.open(name)) {
            byte[] text = new byte[(int) Math.min(file.size(), MAX_FILE_BYTES)];
            file.read(0, text, 0, text.length);
            return BETWEEN_NAMES
                    .splitAsStream(new String(text, UTF_8))
                    .filter(word -> !word.isEmpty())
                    .toList();
        } catch (NoSuchFileException none) {
            return List.of();
        } catch (IOException e) {
            LOG.warn("Cannot open {}. The node's user must be able to read and write it: {}", name, e.toString());
            return List.of();
        }
    }
}
