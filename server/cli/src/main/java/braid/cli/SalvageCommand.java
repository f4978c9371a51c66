package braid.cli;

import braid.host.Disk;
import braid.host.real.FileDisk;
import braid.json.ChangeWriter;
import braid.json.Salvaged;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.model.Position;
import braid.recovery.salvage.LostChanges;
import braid.recovery.salvage.LostChanges.Contents;
import braid.recovery.salvage.LostFile;
import braid.recovery.salvage.LostFiles;
import braid.recovery.salvage.ReplicaChanges;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "salvage",
        description = {
            "Show what a forced recovery lost, from the files that a returning node has saved it in.",
            "With --table, print that table's lost changes for 'braid put --file'. It needs no cluster, and changes nothing."
        },
        footer = {
            "  braid node salvage /var/lib/braid/lost.*",
            "  braid node salvage /var/lib/braid/lost.* --table orders > orders.jsonl",
            "  braid node salvage /var/lib/braid --all --table orders > orders.jsonl"
        })
final class SalvageCommand extends BraidCommand {
    /** One replica's changes, counted by table. {@code file} is null for a replica that is still in its folder. */
    private record Counted(
            @Nullable String file, int shard, long era, long lastTerm, long lastIndex, Map<String, Long> tables) {}

    private record Summary(List<Counted> changes, List<String> catalog, List<String> caveats) {}

    @Parameters(paramLabel = "PATH", arity = "1..*", description = "Lost files, or a node's data folder.")
    List<Path> paths = new ArrayList<>();

    @Option(names = "--table", paramLabel = "TABLE", description = "Print this table's changes, one a line.")
    @Nullable
    String table;

    @Option(names = "--shards", split = ",", paramLabel = "SHARD", description = "Only these shards. Default: all.")
    List<Integer> shards = new ArrayList<>();

    @Option(
            names = "--all",
            description = "Read all that the replicas in a stopped node's folder have, and not its lost files.")
    boolean all;

    @Override
    public Integer call() throws IOException {
        Path first = paths.get(0);
        if (!all && paths.stream().noneMatch(Files::isDirectory)) {
            show(open(paths));
        } else if (paths.size() > 1) {
            throw invalid("Name one data folder, or lost files without --all.");
        } else if (!Files.isReadable(first.resolve("catalog"))) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    first + " is no data folder of a node that has joined a cluster, or this user cannot read it.");
        } else if (all) {
            showReplicas(first);
        } else {
            showLostFilesIn(first);
        }
        return 0;
    }

    private void showReplicas(Path folder) throws IOException {
        try (FileDisk disk = new FileDisk(folder)) {
            show(ReplicaChanges.allOn(disk));
            ReplicaChanges.requireWholeJournal(disk);
        }
    }

    /** Always fails in the end: no folder can show that the cluster has all the rest, since a later recovery may have lost it. */
    private void showLostFilesIn(Path folder) throws IOException {
        List<LostChanges> files = open(FileDisk.readOnly(folder).list(LostFiles.PREFIX).stream()
                .map(folder::resolve)
                .toList());
        if (table == null ? !files.isEmpty() : files.stream().anyMatch(this::hasTable)) {
            show(files);
        }
        throw new BraidException(
                ErrorCode.CONFLICT,
                ("The folder's replicas were not compared with the cluster, so they may have more that it lacks. Its node does that"
                                + " while it runs beside the cluster, and 'braid cluster status' then names its lost files. If it"
                                + " cannot, stop it and add --all. To read only the lost files, name them: %s")
                        .formatted(folder.resolve(LostFiles.PREFIX + "*")));
    }

    private List<LostChanges> open(List<Path> files) throws IOException {
        List<LostChanges> opened = new ArrayList<>();
        for (Path file : files) {
            if (!Files.isReadable(file)) {
                throw new BraidException(
                        ErrorCode.NOT_FOUND,
                        file + " is no lost file and no data folder, or this user cannot read it.");
            }
            String name = file.getFileName().toString();
            if (name.startsWith(LostFiles.JOURNAL_COPY)) {
                terminal().err().println("Left out " + name + ", which is a plain copy of a damaged journal.");
            } else {
                Disk folder = FileDisk.readOnly(
                        Objects.requireNonNull(file.toAbsolutePath().getParent()));
                opened.add(LostFile.open(folder, name));
            }
        }
        return opened;
    }

    private void show(List<LostChanges> sources) throws IOException {
        List<Integer> present = sources.stream()
                .map(each -> each.contents().shard())
                .filter(shard -> shard >= 0)
                .sorted()
                .toList();
        for (int shard : shards) {
            if (!present.contains(shard)) {
                throw invalid("There is no shard %d, only these: %s.".formatted(shard, present));
            }
        }
        List<LostChanges> wanted = sources.stream()
                .filter(each -> shards.isEmpty()
                        || each.contents().shard() < 0
                        || shards.contains(each.contents().shard()))
                .sorted(Comparator.comparingInt(each -> each.contents().shard()))
                .toList();
        if (table == null) {
            summarize(wanted);
        } else {
            export(wanted.stream().filter(this::hasTable).toList(), table);
        }
    }

    private boolean hasTable(LostChanges source) {
        return source.contents().tables().stream().anyMatch(part -> part.name().equals(table));
    }

    private void summarize(List<LostChanges> sources) throws IOException {
        Summary summary = new Summary(new ArrayList<>(), new ArrayList<>(), caveatsOf(sources));
        List<List<Object>> rows = new ArrayList<>();
        for (LostChanges source : sources) {
            Contents of = source.contents();
            String file = source instanceof LostFile lost ? lost.name() : null;
            long era = of.era();
            Map<String, Long> counts = source.count();
            if (!counts.isEmpty()) {
                summary.changes.add(new Counted(file, of.shard(), era, of.lastTerm(), of.lastIndex(), counts));
            }
            counts.forEach((name, count) -> rows.add(
                    List.of(of.shard(), era, of.lastTerm(), of.lastIndex(), name, count, file == null ? "-" : file)));
            summary.catalog.addAll(of.shard() < 0 ? of.records() : List.of());
        }
        List<String> parts = new ArrayList<>();
        if (!rows.isEmpty()) {
            parts.add((all ? "The replicas have these changes." : "A forced recovery lost these changes.")
                    + " Print a table's with --table. 'braid put' leaves out those that the table has.\n"
                    + "Take a shard from one node for each era: that with the highest last term, and then index.");
            parts.add(
                    Output.table(List.of("SHARD", "ERA", "LAST TERM", "LAST INDEX", "TABLE", "CHANGES", "FILE"), rows));
        }
        if (!summary.caveats.isEmpty()) {
            parts.add(String.join("\n", summary.caveats));
        }
        if (!summary.catalog.isEmpty()) {
            parts.add("The cluster's catalog lacks these. Repeat the commands that made them.\n  "
                    + String.join("\n  ", summary.catalog));
        }
        if (summary.catalog.stream().anyMatch(line -> line.startsWith("table "))) {
            parts.add(
                    "The cluster's own shards may have changes of a lost table too. 'braid cluster status' then names its #id.");
        }
        output().print(summary, parts.isEmpty() ? "What was read has no changes." : String.join("\n\n", parts));
    }

    private static List<String> caveatsOf(List<LostChanges> sources) {
        return sources.stream()
                .map(LostChanges::contents)
                .filter(of -> of.shard() >= 0)
                .flatMap(of -> of.records().stream())
                .distinct()
                .toList();
    }

    private void export(List<LostChanges> sources, String name) throws IOException {
        if (sources.isEmpty()) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "There are no changes of a table '%s'. Leave out --table to see what there is.".formatted(name));
        }
        requireOneForEachShard(sources);
        PrintStream out = terminal().out();
        ChangeWriter writer = new ChangeWriter(out);
        for (LostChanges source : sources) {
            source.read(part -> part.name().equals(name), change -> print(writer, source.contents(), change));
        }
        writer.generator().flush();
        caveatsOf(sources).stream()
                .filter(caveat -> caveat.contains("able " + name + " "))
                .forEach(terminal().err()::println);
        if (out.checkError()) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "The changes could not all be printed. Check that the output has room, and run the command again.");
        }
    }

    /** Two files of a shard may overlap, and only the operator knows which history's values should come last. */
    private static void requireOneForEachShard(List<LostChanges> sources) {
        Set<Integer> seen = new HashSet<>();
        for (LostChanges source : sources) {
            if (!seen.add(source.contents().shard())) {
                throw invalid(
                        ("Several of the files are of shard %d. Name one file for each shard, and put each salvage before the next."
                                        + " Leave out --table to see their eras.")
                                .formatted(source.contents().shard()));
            }
        }
    }

    private static void print(ChangeWriter writer, Contents of, LostChanges.Change change) {
        Position at = change.position();
        int partition = PartitionIds.partition(at.partition());
        String name = change.table().name();
        Salvaged origin = new Salvaged(
                of.shard(),
                change.termId(),
                at.stamp(),
                partition,
                at.sequence(),
                change.table().keptThrough(),
                of.lastRecovery(),
                of.era(),
                change.table().id(),
                change.mayBeResent());
        try {
            writer.writeExactly(
                    name.startsWith(LostChanges.UNNAMED) ? null : name,
                    partition,
                    at.sequence(),
                    change.content(),
                    origin);
            writer.generator().writeRaw('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
