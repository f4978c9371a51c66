package braid.cli;

import braid.client.BraidClient;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.FindSilentNodes;
import braid.protocol.AdminProtocol.OtherSurvivor;
import braid.protocol.AdminProtocol.Recovered;
import braid.protocol.AdminProtocol.Restored;
import braid.protocol.AdminProtocol.Stalled;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "recover",
        description = {
            "Force shards that have lost their majority for good back to life, each from its best surviving replica.",
            "Acknowledged changes may be lost. Without --force it shows a plan and its risk, and saves it on this machine.",
            "--force applies that plan, and fails if there is none or the cluster no longer fits it.",
            "With --restored, record that the cluster last started from a backup that 'node restore' had not named.",
            "That tells Kafka clients, HTTP writers and workers, and readers with 48-character cursors."
        },
        footer = {
            "  braid cluster recover all",
            "  braid cluster recover all --force",
            "  braid cluster recover all --force --plan 5d0c19e2",
            "  braid cluster recover 7",
            "  braid cluster recover catalog",
            "  braid cluster recover --restored --force"
        })
final class RecoverCommand extends ClientCommand {
    private static final String CONFIRM_RETENTION =
            "\nA change of the retention may be lost too, so nothing is trimmed until you run 'braid cluster set --retention DURATION --force'."
                    + "\nIf a revocation may be lost, tokens are suspended. Their error says how to accept them.";

    private static final int CATALOG = -1;

    private record Result(
            int shard,
            boolean applied,
            int survivor,
            String keptUntil,
            List<Integer> missing,
            List<Stalled> streams,
            @Nullable OtherSurvivor otherSurvivor,
            List<Integer> silent,
            @Nullable String plan) {}

    private record Results(List<Result> shards, @Nullable String plan) {}

    private record Restore(boolean applied, String keptUntil) {}

    @Parameters(
            paramLabel = "SHARD",
            arity = "0..1",
            description = "'all' for every shard that is stuck, a shard's number, or 'catalog'.")
    String name = "";

    @Option(
            names = "--force",
            description = "Apply your last preview. First make sure that the silent nodes are stopped.")
    boolean force;

    @Option(
            names = "--plan",
            paramLabel = "ID",
            description = "With --force: fail unless that preview has this id. Needed after an hour.")
    @Nullable
    String plan;

    @Option(names = "--restored", description = "Instead of a shard: the cluster last started from a backup.")
    boolean restored;

    @Option(
            names = "--shards",
            split = ",",
            paramLabel = "SHARD",
            description = "With --restored: only these have gone back, besides any that are held. Default: all.")
    List<Integer> shards = new ArrayList<>();

    @Override
    void run(BraidClient client) {
        if (restored && !name.isEmpty()) {
            throw invalid("--restored is about the whole cluster. Give no shard with it, or list some with --shards.");
        } else if (!restored && !shards.isEmpty()) {
            throw invalid("--shards says which shards were restored. Give it only with --restored.");
        } else if (plan != null && (restored || !force)) {
            throw invalid("--plan names the preview that --force applies to shards. Give it only with those.");
        } else if (restored) {
            recordRestore(client);
        } else {
            recover(client, shard());
        }
    }

    private void recordRestore(BraidClient client) {
        Restored outcome = client.await(
                force ? client.admin().recordRestore(shards) : client.admin().previewRestore(shards));
        String keptUntil = outcome.time().toString();
        output().print(
                        new Restore(force, keptUntil),
                        "When all nodes last started, the shortest log ended at %s. Kafka consumers that were beyond the end of a log, and HTTP writers and workers from before, %s an error.%s"
                                .formatted(
                                        keptUntil,
                                        force ? "now get" : "would get",
                                        force ? CONFIRM_RETENTION : "\nNothing was changed. Add --force."));
    }

    /** Returns null for all. */
    private @Nullable Integer shard() {
        if (name.equals("all")) {
            return null;
        } else if (!name.matches("catalog|\\d{1,9}")) {
            throw invalid("'" + name + "' is not a shard. Give 'all', one shard's number, or 'catalog'.");
        }
        return name.equals("catalog") ? CATALOG : Integer.parseInt(name);
    }

    private void recover(BraidClient client, @Nullable Integer shard) {
        SavedPlan saved = new SavedPlan(
                Path.of(variable("TMPDIR").orElse(System.getProperty("java.io.tmpdir"))),
                client.await(client.call(new FindSilentNodes())).cluster());
        if (!force) {
            List<Recovered> steps = preview(client, shard);
            print(steps, false);
            saved.save(shard, steps, System.currentTimeMillis());
            return;
        }
        List<Recovered> steps = saved.find(shard, plan, System.currentTimeMillis());
        // This preview is not saved, or a script that retries would apply a plan that nobody has seen.
        if (steps.isEmpty() && !preview(client, shard).isEmpty()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Nothing was changed: %s. Run 'braid cluster recover %s' without --force first, and check what it would lose."
                            .formatted(
                                    plan == null
                                            ? "you have not previewed this on this machine in the last hour"
                                            : "your last preview of this on this machine is not plan " + plan,
                                    name));
        }
        print(client.await(client.admin().recover(steps)), true);
        saved.remove(shard);
    }

    private static List<Recovered> preview(BraidClient client, @Nullable Integer shard) {
        return shard == null
                ? client.await(client.admin().previewRecovery())
                : List.of(client.await(client.admin().previewRecovery(shard)));
    }

    private void print(List<Recovered> steps, boolean applied) {
        String id = applied || steps.isEmpty() ? null : SavedPlan.idOf(steps);
        List<Result> results =
                steps.stream().map(step -> resultOf(step, applied, id)).toList();
        boolean doubted = applied && steps.stream().anyMatch(step -> step.shard() == CATALOG);
        output().print(
                        name.equals("all") ? new Results(results, id) : results.get(0),
                        RecoveryReport.of(steps, applied) + (doubted ? CONFIRM_RETENTION : ""));
    }

    private static Result resultOf(Recovered step, boolean applied, @Nullable String id) {
        return new Result(
                step.shard(),
                applied,
                step.survivor(),
                step.time().toString(),
                step.missing(),
                step.streams(),
                step.other(),
                step.silent(),
                id);
    }
}
