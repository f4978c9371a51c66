package braid.cli;

import braid.client.BraidClient;
import braid.model.Stamps;
import braid.model.Words;
import braid.protocol.AdminProtocol.Recovered;
import braid.protocol.AdminProtocol.Restored;
import braid.protocol.AdminProtocol.Stalled;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "recover",
        description = {
            "Force a shard that has lost its majority for good back to life, from its best surviving replica.",
            "Acknowledged changes may be lost. Without --force it only shows the risk.",
            "With --restored, tell Kafka clients that all nodes were started from older copies of their folders."
        },
        footer = {
            "  braid cluster recover 7",
            "  braid cluster recover 7 --force",
            "  braid cluster recover catalog",
            "  braid cluster recover --restored --force"
        })
final class RecoverCommand extends ClientCommand {
    private static final int CATALOG = -1;

    private record Result(
            int shard, boolean applied, int survivor, String keptUntil, List<Integer> missing, List<Stalled> streams) {}

    private record Restore(boolean applied, String keptUntil) {}

    @Parameters(paramLabel = "SHARD", arity = "0..1", description = "The shard's number, or 'catalog'.")
    String name = "";

    @Option(names = "--force", description = "Do it. First make sure that the missing nodes are really stopped.")
    boolean force;

    @Option(names = "--restored", description = "Instead of a shard: the cluster last started from a backup.")
    boolean restored;

    @Override
    void run(BraidClient client) {
        if (restored && !name.isEmpty()) {
            throw invalid("--restored is about the whole cluster. Give no shard with it.");
        } else if (restored) {
            recordRestore(client);
        } else {
            recoverShard(client);
        }
    }

    private void recordRestore(BraidClient client) {
        Restored outcome = client.await(
                force ? client.admin().recordRestore() : client.admin().previewRestore());
        String keptUntil = Stamps.toInstant(outcome.stamp()).toString();
        output().print(
                        new Restore(force, keptUntil),
                        "When all nodes last started, their logs ended at %s. Kafka consumers whose offsets were later %s an error.%s"
                                .formatted(
                                        keptUntil,
                                        force ? "now get" : "would get",
                                        force ? "" : "\nNothing was changed. Add --force."));
    }

    private void recoverShard(BraidClient client) {
        if (!name.matches("catalog|\\d{1,9}")) {
            throw invalid("'" + name + "' is not a shard. Give one shard's number, or 'catalog'.");
        }
        int shard = name.equals("catalog") ? CATALOG : Integer.parseInt(name);
        Recovered recovered = client.await(
                force ? client.admin().recover(shard) : client.admin().previewRecovery(shard));
        Instant end = Stamps.toInstant(recovered.stamp());
        String keptUntil = end.toString();
        StringBuilder text = new StringBuilder("%s %s from node %d, whose log %s.\n"
                .formatted(
                        force ? "Recovered" : "This would recover",
                        Words.shards(List.of(shard)),
                        recovered.survivor(),
                        end.equals(Instant.EPOCH)
                                ? "has no changes that are certain"
                                : "is certain up to " + keptUntil));
        text.append("Whatever was saved later, only on nodes %s, %s lost.\n"
                .formatted(Words.ranges(recovered.missing()), force ? "is" : "would be"));
        if (!recovered.streams().isEmpty()) {
            text.append("Readers of these streams get CURSOR_UNSAFE if they have read past that point: ")
                    .append(StatusCommand.streams(recovered.streams()))
                    .append('\n');
        }
        if (!force) {
            text.append("Nothing was changed. If one of those nodes can come back with its disk, start it instead.")
                    .append(" Otherwise add --force.");
        }
        output().print(
                        new Result(
                                shard,
                                force,
                                recovered.survivor(),
                                keptUntil,
                                recovered.missing(),
                                recovered.streams()),
                        text.toString());
    }
}
