package braid.cli;

import braid.client.BraidClient;
import braid.json.ErasureView;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.ErasureProtocol.ErasureState;
import braid.protocol.ErasureProtocol.ErasureStatus;
import braid.wire.Bytes;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "erase",
        description = {
            "Remove all values that a key has had so far from every node's disk.",
            "Readers then get its changes as deletes. Later writes are kept.",
            "Without --force it changes nothing, and shows the key's last erasure."
        },
        footer = {"  braid erase customers ada --force --wait", "  braid erase customers ada"})
final class EraseCommand extends ClientCommand {
    private static final long POLL_MILLIS = 500;

    @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
    String table = "";

    @Parameters(index = "1", paramLabel = "KEY", description = "The key.")
    String key = "";

    @Option(names = "--base64", description = "KEY is the Base64 of the key's bytes.")
    boolean isBase64;

    @Option(names = "--force", description = "Do it though the values are removed for good.")
    boolean force;

    @Option(names = "--wait", description = "Return once no node has the values. Fails if that will not happen.")
    boolean waits;

    @Override
    void run(BraidClient client) throws IOException {
        Bytes bytes = isBase64 ? ErasureView.keyOfBase64(key) : Bytes.utf8(key);
        String found = force && !output().isJson() ? describeBefore(client, bytes) : "";
        ErasureStatus status = client.await(
                force ? client.admin().erase(table, bytes) : client.admin().erasureOf(table, bytes));
        if (waits) {
            status = awaitEnd(client, bytes, status);
        }
        ErasureView view = ErasureView.of(table, force, status);
        String preview = force || waits || output().isJson() || status.state() == ErasureState.ERASING
                ? ""
                : "\n" + KeySearch.search(client, table, bytes).asWhatReaders("can")
                        + "\nNothing was changed. Add --force to erase every value that the key has had so far.";
        output().print(view, text(status.state(), view) + found + preview);
    }

    /** A key without readable values is still erased, since the disks may have some that were trimmed or replaced. */
    private String describeBefore(BraidClient client, Bytes bytes) {
        client.await(client.admin().erasureOf(table, bytes)); // It refuses what the erasure would.
        KeySearch.Found found = KeySearch.search(client, table, bytes);
        return "\n" + found.asWhatReaders("could")
                + (found.values() == 0 ? " If you expected some, check its spelling against 'braid tail'." : "");
    }

    private ErasureStatus awaitEnd(BraidClient client, Bytes bytes, ErasureStatus first) throws IOException {
        WaitNotice notice = new WaitNotice(terminal().err());
        ErasureStatus status = first;
        while (status.state() == ErasureState.ERASING) {
            notice.update(
                    status.waitingFor().isEmpty() ? null : new BraidException(ErrorCode.BUSY, status.waitingFor()));
            try {
                Thread.sleep(POLL_MILLIS);
            } catch (InterruptedException e) {
                throw new InterruptedIOException();
            }
            status = client.await(client.admin().erasureOf(table, bytes));
        }
        if (status.state() != ErasureState.ERASED) {
            throw new BraidException(ErrorCode.CONFLICT, text(status.state(), ErasureView.of(table, force, status)));
        }
        return status;
    }

    private static String text(ErasureState state, ErasureView view) {
        return switch (state) {
            case NONE -> "No erasure of this key is on record.";
            case ERASING ->
                "Erasing the values from before %s. Some disks still have them. %s"
                        .formatted(view.askedAt(), Objects.requireNonNullElse(view.waitingFor(), ""))
                        .strip();
            case ERASED ->
                "Erased: since %s no node has a value from before %s.".formatted(view.erasedAt(), view.askedAt());
            case INTERRUPTED ->
                "A restore or a forced recovery has interrupted the erasure of %s. Repeat it with --force."
                        .formatted(view.askedAt());
        };
    }
}
