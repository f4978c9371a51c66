package braid.cli;

import braid.host.real.FileDisk;
import braid.json.ChangeWriter;
import braid.json.Salvaged;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.model.Run;
import braid.recovery.LeftOutFolder;
import braid.recovery.LeftOutFolder.MissingChanges;
import braid.wire.ByteReader;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "salvage",
        description = {
            "Show what a stopped node has that the cluster lacks since a forced recovery.",
            "With --table, print that table's missing changes for 'braid put --file'. It needs no cluster, and changes nothing."
        },
        footer = {
            "  braid node salvage /var/lib/braid",
            "  braid node salvage /var/lib/braid --table orders > orders.jsonl"
        })
final class SalvageCommand extends BraidCommand {
    private record Missing(List<MissingChanges> changes, List<String> catalog, List<Integer> uncompared) {}

    @Parameters(paramLabel = "FOLDER", description = "The stopped node's data folder.")
    @SuppressWarnings("NullAway.Init") // Picocli sets it.
    Path folder;

    @Option(names = "--table", paramLabel = "TABLE", description = "Print this table's missing changes, one a line.")
    @Nullable
    String table;

    @Option(names = "--shards", split = ",", paramLabel = "SHARD", description = "Only these shards. Default: all.")
    List<Integer> shards = new ArrayList<>();

    @Option(
            names = "--all",
            description = "With --table: also the changes that the cluster has. For a folder that it refuses.")
    boolean all;

    @Override
    public Integer call() throws IOException {
        if (all && table == null) {
            throw invalid("--all prints one table's changes. Name it with --table.");
        }
        if (!Files.isReadable(folder.resolve("catalog"))) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    folder + " is no data folder of a node that has joined a cluster, or this user cannot read it.");
        }
        try (FileDisk disk = new FileDisk(folder)) {
            LeftOutFolder found = new LeftOutFolder(disk, shard -> shards.isEmpty() || shards.contains(shard));
            List<Integer> absent = shards.stream()
                    .filter(shard -> !found.shards().contains(shard))
                    .toList();
            if (!absent.isEmpty()) {
                throw invalid("The folder has no shard %d. It has these: %s.".formatted(absent.get(0), found.shards()));
            }
            if (table == null) {
                summarize(found);
            } else {
                export(found, table);
            }
            LeftOutFolder.requireWholeJournal(disk);
        }
        return 0;
    }

    private void summarize(LeftOutFolder found) throws IOException {
        Missing missing = new Missing(found.count(), found.missingRecords(), found.uncompared());
        List<String> parts = new ArrayList<>();
        if (!missing.changes.isEmpty()) {
            List<List<Object>> rows = new ArrayList<>();
            missing.changes.forEach(shard -> shard.tables()
                    .forEach((name, count) -> rows.add(
                            List.of(shard.shard(), shard.era(), shard.lastTerm(), shard.lastIndex(), name, count))));
            parts.add((found.mayRepeatKeptChanges()
                            ? "The cluster may lack these changes. 'braid put' leaves out those that it has."
                            : "The cluster lacks these changes.")
                    + " Print a table's with --table.\n"
                    + "Take a shard from one folder for each era: that with the highest last term, and then index.");
            parts.add(Output.table(List.of("SHARD", "ERA", "LAST TERM", "LAST INDEX", "TABLE", "CHANGES"), rows));
        }
        if (!missing.catalog.isEmpty()) {
            parts.add("The cluster's catalog lacks these. Repeat the commands that made them.\n  "
                    + String.join("\n  ", missing.catalog));
        }
        if (missing.catalog.stream().anyMatch(line -> line.startsWith("table "))) {
            parts.add(
                    "A lost table's changes are also in the shards that this folder lacks, until you give them up. Stop a node"
                            + " of each such shard for a moment, and salvage the table there by its #id.");
        }
        if (parts.isEmpty() && missing.uncompared.isEmpty()) {
            found.requireNews();
        }
        if (!parts.isEmpty() || missing.uncompared.isEmpty()) {
            output().print(
                            missing,
                            parts.isEmpty()
                                    ? "The folder has nothing that the cluster is known to lack. If its node has not met the cluster since the recovery, start it first."
                                            + " If the cluster refuses it, nothing was compared: --table TABLE --all prints all that it has."
                                    : String.join("\n\n", parts));
        }
        if (!missing.uncompared.isEmpty()) {
            throw found.notCompared();
        }
    }

    private void export(LeftOutFolder found, String name) throws IOException {
        PrintStream out = terminal().out();
        ChangeWriter writer = new ChangeWriter(out);
        String known = name.startsWith(LeftOutFolder.UNNAMED) ? null : name;
        if (all) {
            found.readAll(name, run -> print(writer, known, run, i -> null));
        } else {
            AtomicLong printed = new AtomicLong();
            int lastRecovery = found.lastRecovery();
            found.readLost(name, lost -> {
                Run run = lost.run();
                printed.addAndGet(run.count());
                print(
                        writer,
                        known,
                        run,
                        i -> new Salvaged(
                                lost.shard(),
                                lost.termId(),
                                run.stamp(),
                                PartitionIds.partition(run.partition()),
                                run.firstSequence() + i,
                                lost.keptThrough(),
                                lastRecovery));
            });
            if (printed.get() == 0) {
                found.requireNews();
            }
        }
        writer.generator().flush();
        if (out.checkError()) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "The changes could not all be printed. Check that the output has room, and run the command again.");
        }
    }

    private static void print(
            ChangeWriter writer, @Nullable String table, Run run, IntFunction<@Nullable Salvaged> salvaged) {
        ChangeFormat change = new ChangeFormat();
        ByteReader in = run.changes().reader();
        try {
            for (int i = 0; i < run.count(); i++) {
                change.read(in);
                writer.writeExactly(
                        table,
                        PartitionIds.partition(run.partition()),
                        run.firstSequence() + i,
                        change,
                        salvaged.apply(i));
                writer.generator().writeRaw('\n');
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
