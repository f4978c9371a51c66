package braid.cli;

import braid.client.BraidClient;
import braid.protocol.AdminProtocol.OtherSurvivor;
import braid.protocol.AdminProtocol.Recovered;
import braid.protocol.AdminProtocol.Restored;
import braid.protocol.AdminProtocol.Stalled;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "recover",
        description = {
            "Force shards that have lost their majority for good back to life, each from its best surviving replica.",
            "Acknowledged changes may be lost. Without --force it only shows the risk.",
            "With --restored, record that all disks were rolled back before the last start. Copied folders are noticed without it.",
            "That tells Kafka clients, HTTP writers and workers, and readers with 48-character cursors."
        },
        footer = {
            "  braid cluster recover all",
            "  braid cluster recover all --force",
            "  braid cluster recover 7 --force",
            "  braid cluster recover catalog",
            "  braid cluster recover --restored --force"
        })
final class RecoverCommand extends ClientCommand {
    private static final String CONFIRM_RETENTION =
            "\nA change of the retention may be lost too, so nothing is trimmed until you run 'braid cluster set --retention DURATION'."
                    + "\nIf a revocation may be lost, tokens are suspended. Their error says how to accept them.";

    private static final int CATALOG = -1;

    private record Result(
            int shard,
            boolean applied,
            int survivor,
            String keptUntil,
            List<Integer> missing,
            List<Stalled> streams,
            @Nullable OtherSurvivor otherSurvivor) {}

    private record Results(List<Result> shards) {}

    private record Restore(boolean applied, String keptUntil) {}

    @Parameters(
            paramLabel = "SHARD",
            arity = "0..1",
            description = "'all' for every shard that is stuck, a shard's number, or 'catalog'.")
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
        } else if (name.equals("all")) {
            recoverAll(client);
        } else {
            recoverShard(client);
        }
    }

    private void recordRestore(BraidClient client) {
        Restored outcome = client.await(
                force ? client.admin().recordRestore() : client.admin().previewRestore());
        String keptUntil = outcome.time().toString();
        output().print(
                        new Restore(force, keptUntil),
                        "When all nodes last started, their logs ended at %s. Kafka consumers that were further, and HTTP writers and workers from before, %s an error.%s"
                                .formatted(
                                        keptUntil,
                                        force ? "now get" : "would get",
                                        force ? CONFIRM_RETENTION : "\nNothing was changed. Add --force."));
    }

    private void recoverShard(BraidClient client) {
        if (!name.matches("catalog|\\d{1,9}")) {
            throw invalid("'" + name + "' is not a shard. Give 'all', one shard's number, or 'catalog'.");
        }
        int shard = name.equals("catalog") ? CATALOG : Integer.parseInt(name);
        Recovered step = client.await(
                force ? client.admin().recover(shard) : client.admin().previewRecovery(shard));
        output().print(resultOf(step), reportOf(List.of(step)));
    }

    private void recoverAll(BraidClient client) {
        List<Recovered> steps = client.await(
                force ? client.admin().recoverAll() : client.admin().previewRecovery());
        output().print(new Results(steps.stream().map(this::resultOf).toList()), reportOf(steps));
    }

    private String reportOf(List<Recovered> steps) {
        boolean doubted = force && steps.stream().anyMatch(step -> step.shard() == CATALOG);
        return RecoveryReport.of(steps, force) + (doubted ? CONFIRM_RETENTION : "");
    }

    private Result resultOf(Recovered step) {
        return new Result(
                step.shard(),
                force,
                step.survivor(),
                step.time().toString(),
                step.missing(),
                step.streams(),
                step.other());
    }
}
