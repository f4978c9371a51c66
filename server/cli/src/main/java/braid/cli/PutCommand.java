package braid.cli;

import braid.client.BraidClient;
import braid.json.ChangeInput;
import braid.json.ChangeLines;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Table;
import braid.model.Words;
import braid.server.Values;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "put",
        description = {
            "Save a value under a key, or a file of changes.",
            "A file has one JSON object a line, with key and value, and optionally headers or \"op\": \"delete\". It is"
                    + " checked whole before anything is saved; a pipe is saved up to its first bad line."
        },
        footer = {
            "  braid put orders order-17 placed --header trace=a1",
            "  braid put orders --file changes.jsonl",
            "  echo '{\"key\": \"order-17\", \"op\": \"delete\"}' | braid put orders --file -"
        })
final class PutCommand extends WriteCommand {
    private static final String STANDARD_INPUT = "-";

    private record Summary(String table, long saved) {}

    @Parameters(index = "1", arity = "0..1", paramLabel = "KEY", description = "The key.")
    @Nullable
    String key;

    @Parameters(index = "2", arity = "0..1", paramLabel = "VALUE", description = "The value.")
    @Nullable
    String value;

    @Option(names = "--file", paramLabel = "FILE", description = "A file of changes, or - for standard input.")
    @Nullable
    String file;

    @Option(names = "--ignore-table", description = "Also save lines that name another table, as for a copy.")
    boolean ignoreTable;

    @Option(
            names = "--outdated",
            paramLabel = "skip|save",
            description =
                    "What to do with salvaged changes whose keys were written after the recovery. Default: refuse the file.")
    SalvageFilter.@Nullable Choice outdated;

    @Option(
            names = "--doubtful",
            paramLabel = "skip|save",
            description =
                    "The same for keys whose change in the table may be older or newer, such as one from another salvage, and for lines that a named writer may send again.")
    SalvageFilter.@Nullable Choice doubtful;

    @Override
    void run(BraidClient client) throws IOException {
        String source = file == null && value == null && STANDARD_INPUT.equals(key) ? key : file;
        if (source == null && key != null && value != null) {
            write(client, key, value);
        } else if (source == null || (file != null && key != null) || !headers.isEmpty()) {
            throw invalid("Give either a KEY and a VALUE, with any --header, or only --file. See 'braid put --help'.");
        } else if (source.equals(STANDARD_INPUT)) {
            Feed target = describe(client);
            load(client, target.tables().get(0), terminal().in(), filterFor(client, target));
        } else {
            Path path = Values.path(source);
            if (Files.isDirectory(path) || !Files.isReadable(path)) {
                throw new BraidException(ErrorCode.NOT_FOUND, "There is no file " + path + " that can be read.");
            }
            Feed feed = describe(client);
            Table target = feed.tables().get(0);
            SalvageFilter filter = filterFor(client, feed);
            if (Files.isRegularFile(path)) {
                check(path, target, filter);
                filter.compare();
            }
            try (InputStream in = Files.newInputStream(path)) {
                load(client, target, in, filter);
            }
        }
    }

    private void check(Path path, Table target, SalvageFilter filter) throws IOException {
        try (InputStream in = Files.newInputStream(path)) {
            ChangeLines lines = linesOf(in, target);
            for (ChangeInput change = lines.next(); change != null; change = lines.next()) {
                filter.note(change);
            }
        } catch (BraidException bad) {
            throw new BraidException(bad.code(), path + ": " + bad.getMessage() + " Nothing was saved.");
        }
    }

    private ChangeLines linesOf(InputStream in, Table target) {
        return new ChangeLines(in, ignoreTable ? null : table).placedIn(target);
    }

    private SalvageFilter filterFor(BraidClient client, Feed target) {
        return new SalvageFilter(client, target, patience(), outdated, doubtful);
    }

    private Feed describe(BraidClient client) {
        Feed feed = client.await(client.describe(table));
        if (!feed.isTable()) {
            throw invalid("'" + table + "' is a feed, which can only be read. Write to one of its tables.");
        }
        return feed;
    }

    private void load(BraidClient client, Table target, InputStream in, SalvageFilter filter) throws IOException {
        long saved = new Loader(client, table, patience()).load(linesOf(in, target), filter::toSave);
        filter.verify();
        filter.report(terminal().err());
        output().print(new Summary(table, saved), "Saved " + Words.count(saved, "change") + " in " + table + ".");
    }
}
