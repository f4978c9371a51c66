package braid.recovery.salvage;

import braid.catalog.DeletedRecords;
import braid.catalog.Erasure;
import braid.catalog.Fact;
import braid.catalog.GivenSettings;
import braid.catalog.Keeping;
import braid.catalog.Kind;
import braid.catalog.RetentionRules;
import braid.catalog.Schema;
import braid.model.Earliest;
import braid.model.Feed;
import braid.model.Partitioner;
import braid.model.Table;
import braid.model.TableRetention;
import braid.model.Words;
import braid.source.Source;
import braid.wire.Records;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says in words which of an operator's commands each record of a catalog stands for, so that two catalogs can be compared line by
 * line. Every {@link Kind} is either {@link #DESCRIBED} or {@link #EXEMPT}, which a test checks.
 */
public final class CatalogLines {
    /** The lines of one kind's records, given the names of the catalog's tables. */
    private record Described<T>(Kind<T> kind, BiFunction<CatalogLines, Fact, Stream<String>> lines) {}

    private static final List<Described<?>> DESCRIBED = List.of(
            of(Schema.FEED, definition -> settingsOf(definition.feed())),
            ofTable(RetentionRules.OF_TABLE, rule -> linesOf(rule.retention())),
            ofTable(Keeping.KIND, CatalogLines::linesOf),
            ofTable(
                    GivenSettings.KIND,
                    given -> given.all().stream().map(each -> "topic setting " + each.name() + "=" + each.value())),
            ofTable(
                    DeletedRecords.KIND,
                    deleted ->
                            Stream.of("deletion of the records below offsets " + Arrays.toString(deleted.offsets()))),
            ofTable(Erasure.UNFINISHED, CatalogLines::linesOf),
            ofTable(Erasure.FINISHED, CatalogLines::linesOf),
            of(Source.KIND, CatalogLines::linesOf),
            of(Schema.RETIRED, retired -> retired.nodes().stream().map(node -> "removal of node " + node)),
            of(Schema.SETTINGS, adopted -> adopted.settings().lines().stream().map(line -> "setting " + line)));

    /** The prefixes of the kinds that have no lines here. */
    private static final Set<String> EXEMPT = Set.of(
            // LeftOutCatalog compares these by their identities.
            "token/",
            "dropped-tables/",
            // The nodes find these out again, or they only concern one history.
            "branch/",
            "certificates/",
            "certificates-incomplete/",
            "cluster/",
            "dates/",
            "doubt/",
            "emptied/",
            "eras/",
            "first-token/",
            "ids/",
            "loan/",
            "margin-changes/",
            "moved/",
            "moving/",
            "node/",
            "numbers/",
            "orders/",
            "owed-rows/",
            "progress-table/",
            "sourced-table/",
            "purged/",
            "range/",
            "recovered/",
            "recovery/",
            "restored/",
            "shard/",
            "skipped-ids/",
            "slow/",
            "succession/",
            "takeover/",
            "version/",
            "waiting-host/",
            // The doctor asks for these anew after every loss.
            "accepted/",
            "admitted-host/",
            "given-up/",
            "suspension/",
            // These only divide a feed's changes among its streams.
            "layout/",
            "proposal/");

    private final Map<Integer, String> tableNames;

    CatalogLines(List<Feed> tables) {
        this.tableNames = tables.stream().collect(Collectors.toMap(Feed::id, Feed::name));
    }

    /** Returns whether a decision has been made on the kind with a prefix. */
    public static boolean know(String prefix) {
        return EXEMPT.contains(prefix)
                || DESCRIBED.stream().anyMatch(each -> each.kind.prefix().equals(prefix));
    }

    /** A record of an unknown kind is named by its key, so that it does not go without a trace. */
    Stream<String> of(Fact fact) {
        String prefix = fact.key().substring(0, fact.key().indexOf('/') + 1);
        return know(prefix)
                ? DESCRIBED.stream()
                        .filter(each -> each.kind.prefix().equals(prefix))
                        .flatMap(each -> each.lines.apply(this, fact))
                : Stream.of("record " + fact.key());
    }

    /** Returns the line for the making of a table or feed. */
    static String making(Feed feed) {
        String streams = Words.count(feed.homes().size(), "stream");
        if (feed.isTable()) {
            Table table = feed.tables().get(0);
            String byPrefix = table.delimiter().isEmpty() ? "" : " by prefix:" + table.delimiter();
            return "table %s (#%d): %s%s, %s"
                    .formatted(
                            table.name(),
                            table.id(),
                            Words.count(table.partitions(), "partition"),
                            table.pinned() ? " by producer" : byPrefix,
                            streams);
        }
        return "feed %s: tables %s%s, %s"
                .formatted(
                        feed.name(),
                        feed.tables().stream().map(Table::name).toList(),
                        feed.prefixes().isEmpty() ? "" : ", prefixes " + feed.prefixes(),
                        streams);
    }

    static String dropOf(Feed feed) {
        return "drop of " + nameOf(feed);
    }

    static String dropOf(Source source) {
        return "drop of source " + source.name();
    }

    private static <T> Described<T> of(Kind<T> kind, Function<T, Stream<String>> lines) {
        return new Described<>(kind, (catalog, fact) -> lines.apply(Records.decode(kind.type(), fact.value())));
    }

    /** Takes a kind whose records' names begin with the id of a table. Those of a dropped table have no lines. */
    private static <T> Described<T> ofTable(Kind<T> kind, Function<T, Stream<String>> lines) {
        return new Described<>(kind, (catalog, fact) -> {
            String table = catalog.tableNames.get(Integer.valueOf(fact.key().split("/", -1)[1]));
            return table == null
                    ? Stream.empty()
                    : lines.apply(Records.decode(kind.type(), fact.value())).map(line -> line + " for table " + table);
        });
    }

    private static String nameOf(Feed feed) {
        return (feed.isTable() ? "table " : "feed ") + feed.name();
    }

    private static Stream<String> settingsOf(Feed feed) {
        Table first = feed.tables().get(0);
        Partitioner partitioner =
                feed.keyRule() == null ? Partitioner.AUTO : feed.keyRule().declared();
        return Stream.of(
                        feed.isTable() && first.pinned() && first.partitions() > first.ranges()
                                ? "growth to " + first.partitions() + " partitions"
                                : "",
                        feed.earliest() == Earliest.YOUNG
                                ? ""
                                : "earliest " + feed.earliest().word(),
                        partitioner == Partitioner.AUTO ? "" : "partitioner " + partitioner.word(),
                        feed.ownFormat() == null ? "" : String.valueOf(feed.ownFormat()))
                .filter(line -> !line.isEmpty())
                .map(line -> line + " for " + nameOf(feed));
    }

    private static Stream<String> linesOf(TableRetention retention) {
        return Stream.of(
                        retention.millis() == TableRetention.AS_THE_CLUSTER
                                ? ""
                                : "retention " + retention.timeInWords(),
                        retention.limitsSize() ? "retention size " + retention.sizeInWords() : "")
                .filter(line -> !line.isEmpty());
    }

    private static Stream<String> linesOf(Keeping keeping) {
        return Stream.of(
                        keeping.policy() != null ? "compaction" : "",
                        keeping.isForSnapshots() ? "keep latest" : "",
                        !keeping.latest() && keeping.discarded() != 0 ? "keep changes" : "")
                .filter(line -> !line.isEmpty());
    }

    private static Stream<String> linesOf(Erasure erasure) {
        return Stream.of("erasure of the key whose SHA-256 begins with "
                + HexFormat.of().toHexDigits(erasure.key().high()));
    }

    private static Stream<String> linesOf(Source source) {
        String added = "source %s, whose slot may still hold its database's log".formatted(source.name());
        return switch (source.wish()) {
            case RUN -> Stream.of(added);
            case PAUSE -> Stream.of(added, "pause of source " + source.name());
            case DROP -> Stream.of(dropOf(source));
        };
    }
}
