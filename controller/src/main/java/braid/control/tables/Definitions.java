package braid.control.tables;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.OffsetBases;
import braid.catalog.ProgressTable;
import braid.catalog.Schema;
import braid.catalog.Schema.Committed;
import braid.catalog.Schema.Definition;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.RequestOrdering;
import braid.model.Alignment;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Layout;
import braid.model.Limits;
import braid.model.Table;
import braid.peer.NodeContext;
import braid.placement.PartitionRoom;
import braid.placement.TableRoom;
import braid.protocol.AdminProtocol.CreateFeed;
import braid.protocol.AdminProtocol.CreateTable;
import braid.protocol.AdminProtocol.Created;
import braid.protocol.AdminProtocol.DropFeed;
import braid.protocol.AdminProtocol.Feeds;
import braid.protocol.AdminProtocol.ListFeeds;
import braid.recovery.Ids;
import braid.reshape.Layouts;
import braid.shard.DropNotes;
import braid.shard.RegisterRoom;
import braid.shard.Shards;
import braid.wire.Bytes;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Creates, lists and drops tables and feeds. */
public final class Definitions {
    private static final int MAX_DELIMITER_CHARS = 16;
    private static final int MAX_FEED_TABLES = 1024;
    private static final int MAX_PREFIXES = 1024;
    /** Each stream that is opened hashes every prefix for every table. */
    private static final int MAX_PREFIX_PARTITIONS = 16_384;

    /** The catalog must fit in a shard's registers, with room to spare for the changes that keep it alive. */
    static final long MAX_CATALOG_BYTES = 12 << 20;

    private static final int NAME_HASHES = 1 << 14;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final Ids ids;
    private final PartitionRoom room;
    private final Alignment topics = new Alignment();

    public Definitions(NodeContext context, CatalogCopy catalog, Editor editor, PartitionRoom room) {
        this.room = room;
        this.context = context;
        this.catalog = catalog;
        this.editor = editor;
        this.ids = new Ids(context.loop(), context.leaders(), catalog, editor);
    }

    public void start(Shards shards) {
        ids.start(shards);
        catalog.feeds().forEach(feed -> topics.set(feed.id(), feed));
        catalog.onFeedChange(id -> topics.set(id, catalog.feed(id)));
        TopicEditor topicEditor = new TopicEditor(context, catalog, editor);
        new TopicRules(context.leaders(), catalog, editor, topicEditor).start();
        new TableEditor(context, catalog, editor, this::remove).start();
        topicEditor.start();
        new KeepingEditor(context, editor).start();
        new CompactionEndings(context, editor).start();
        context.dispatcher()
                .serve(
                        ListFeeds.class,
                        (link, list) -> catalog.refresh().handle((fresh, behind) -> {
                            if (catalog.cluster() == 0) {
                                throw Editor.noLeader(catalog);
                            }
                            return new Feeds(catalog.feeds()); // While the catalog is down, this node's copy will do.
                        }));
        editor.serve(
                CreateTable.class,
                request -> create(request.ticket(), request.name(), draft -> newTable(draft, request)));
        editor.serve(
                CreateFeed.class,
                request -> create(
                        request.ticket(),
                        request.name(),
                        draft -> withheldIfApart(newFeed(draft, request), request.unaligned())));
        editor.serve(
                DropFeed.class,
                request -> editor.edit(draft -> {
                    drop(draft, request.feed());
                    editor.orders().checkAge(draft, request.ticket());
                }));
    }

    private CompletableFuture<Created> create(long ticket, String name, Function<Draft, Feed> maker) {
        Feed.checkName(name);
        long drops = usedEras(name).drops();
        CompletableFuture<?> prepared = catalog.feed(name) == null
                ? CompletableFuture.allOf(ids.prepare(), announceDrops(name))
                : completedFuture(null);
        return prepared.thenCompose(ready -> record(ticket, name, draft -> {
            if (usedEras(name).drops() != drops) {
                throw new BraidException(ErrorCode.BUSY, "The name '" + name + "' is just being given up.", 10);
            }
            return maker.apply(draft);
        }));
    }

    /** Once a name is used again, no shard may take a write for a dropped table that had it. */
    private CompletableFuture<?> announceDrops(String name) {
        return usedEras(name).drops() == 0 || catalog.droppedTables().ids().isEmpty()
                ? completedFuture(null)
                : DropNotes.tellAll(context.leaders(), catalog);
    }

    private CompletableFuture<Created> record(long ticket, String name, Function<Draft, Feed> maker) {
        return editor.decide(draft -> {
            Feed existing = catalog.feed(name);
            if (existing != null
                    && requireNonNull(catalog.get(Schema.FEED, existing.id())).ticket() == ticket) {
                return new Created(existing);
            }
            if (existing != null) {
                throw new BraidException(
                        ErrorCode.ALREADY_EXISTS,
                        "There is already a %s named '%s'. Tables and feeds share their names; choose another."
                                .formatted(existing.isTable() ? "table" : "feed", name));
            }
            if (!catalog.charter().formed()) {
                throw new BraidException(
                        ErrorCode.UNAVAILABLE, "The cluster is still forming. See 'braid cluster status'.", 100);
            }
            Schema.UsedEras used = usedEras(name);
            require(
                    used.drops() <= OffsetBases.MAX_DROPS,
                    "The name '%s' has been used too often: its Kafka offsets would grow too large for some clients. Choose another.",
                    name);
            long firstOffset = OffsetBases.firstOffsetOf(used, catalog.recoveries());
            Feed feed = maker.apply(draft);
            draft.put(
                    Schema.FEED,
                    feed.id(),
                    Definition.of(feed, ticket, firstOffset, OffsetBases.lastJumpOf(catalog.recoveries())));
            draft.put(Schema.LAYOUT, Committed.name(feed.id(), 0), new Committed(feed.layout(), 0));
            checkRoom(catalog, draft);
            if (feed.isTable()) {
                TableRoom.checkPartitions(catalog, feed.tables().get(0).partitions());
            }
            editor.orders().check(draft, RequestOrdering.feed(name), ticket);
            return new Created(feed);
        });
    }

    private Feed newTable(Draft draft, CreateTable request) {
        Feed table = request.pinned() ? newPinnedTable(draft, request) : newHashedTable(draft, request);
        TableEditor.setPolicy(draft, table, request.policy());
        KeepingEditor.create(draft, catalog, table.id(), request);
        return withheldIfApart(TopicRules.declaring(table, request.partitioner()), request.unaligned());
    }

    private Feed withheldIfApart(Feed feed, boolean mayBeApart) {
        return feed.withKafkaRules(feed.keyRule(), !mayBeApart && topics.wouldBeApart(feed));
    }

    private Feed newPinnedTable(Draft draft, CreateTable request) {
        int wanted = request.partitions() != 0 ? request.partitions() : request.streams();
        require(
                wanted >= 0 && wanted <= Limits.STREAMS,
                "A table that is partitioned by its producers has 1 to %d partitions, not %d.",
                Limits.STREAMS,
                wanted);
        require(
                request.streams() == 0 || request.streams() == wanted,
                "A table that is partitioned by its producers begins with a stream for each partition. Leave out the"
                        + " number of streams.");
        require(request.delimiter().isEmpty(), "A table is partitioned by its producers or by a prefix, not by both.");
        int partitions = streamsOf(wanted, Limits.STREAMS);
        room.require(partitions);
        Table table = Table.createPinned(ids.nextTable(draft), request.name(), partitions, catalog.foundingShards());
        return feedOf(table.id(), table.name(), List.of(table), List.of(), partitions);
    }

    private Feed newHashedTable(Draft draft, CreateTable request) {
        require(
                request.partitions() >= 1 && request.partitions() <= Limits.PARTITIONS,
                "A table has 1 to %d partitions, not %d.",
                Limits.PARTITIONS,
                request.partitions());
        require(
                request.delimiter().length() <= MAX_DELIMITER_CHARS,
                "The delimiter that ends a key's prefix has at most %d characters.",
                MAX_DELIMITER_CHARS);
        room.require(request.partitions());
        int streams = streamsOf(request.streams(), request.partitions());
        Table table = Table.create(
                ids.nextTable(draft),
                request.name(),
                request.partitions(),
                request.delimiter(),
                catalog.foundingShards(),
                streams);
        return feedOf(table.id(), table.name(), List.of(table), List.of(), streams);
    }

    private Feed newFeed(Draft draft, CreateFeed request) {
        List<String> names = request.tables();
        require(
                !names.isEmpty() && names.size() <= MAX_FEED_TABLES,
                "A feed has 1 to %d tables, not %d.",
                MAX_FEED_TABLES,
                names.size());
        require(new HashSet<>(names).size() == names.size(), "A table is named twice in %s.", names);
        require(request.prefixes().size() <= MAX_PREFIXES, "A feed has at most %d prefixes.", MAX_PREFIXES);
        require(
                names.size() * request.prefixes().size() <= MAX_PREFIX_PARTITIONS,
                "A feed's tables times its prefixes may come to %d. Divide them among several feeds.",
                MAX_PREFIX_PARTITIONS);
        List<Table> tables = names.stream().map(this::table).toList();
        List<String> prefixes = request.prefixes().stream().distinct().toList();
        tables.forEach(table -> prefixes.forEach(prefix -> checkPrefix(table, prefix)));
        return feedOf(
                ids.nextFeed(draft),
                request.name(),
                tables,
                prefixes,
                ProgressTable.streamsFor(tables, request.streams(), catalog));
    }

    private Feed feedOf(int id, String name, List<Table> tables, List<String> prefixes, int wantedStreams) {
        long partitions = tables.stream()
                .mapToLong(table -> prefixes.isEmpty() ? table.partitions() : prefixes.size())
                .sum();
        int streams = streamsOf(wantedStreams, partitions);
        Layouts.checkPrefixes(streams, prefixes.size());
        return Feed.create(id, context.loop().random().nextLong(), name, tables, prefixes, streams);
    }

    private int streamsOf(int wanted, long partitions) {
        int streams = wanted != 0
                ? wanted
                : (int) Math.max(1, Math.min(Layout.defaultStreams(catalog.foundingShards()), partitions));
        Layouts.checkCount(streams);
        return streams;
    }

    private Table table(String name) {
        Feed feed = catalog.feed(name);
        if (feed == null) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND, "There is no table named '" + name + "'. See 'braid table list'.");
        }
        require(feed.isTable(), "'%s' is a feed, and a feed is made of tables. Name its tables instead.", name);
        return feed.tables().get(0);
    }

    private static void checkPrefix(Table table, String prefix) {
        require(
                !table.pinned(),
                "Table '%s' is partitioned by its producers, so the keys of a prefix may be in any partition. A"
                        + " prefix feed needs tables made with --partition-by prefix:DELIMITER.",
                table.name());
        require(
                !table.delimiter().isEmpty(),
                "Table '%s' is partitioned by the whole key, so the keys of a prefix are in all its partitions. A"
                        + " prefix feed needs tables made with --partition-by prefix:DELIMITER.",
                table.name());
        require(
                prefix.contains(table.delimiter()),
                "Table '%s' is partitioned by a key's start up to '%s', so a prefix must include that, as in '%s%2$s'.",
                table.name(),
                table.delimiter(),
                prefix);
        require(Bytes.utf8(prefix).length() <= Limits.KEY_BYTES, "A prefix has at most %d bytes.", Limits.KEY_BYTES);
    }

    /** A feed that is gone already was dropped by an earlier attempt. */
    private void drop(Draft draft, int id) {
        Feed feed = catalog.feed(id);
        if (feed != null) {
            require(
                    !feed.isTable(),
                    "'%s' is a table. Its own feed lasts as long as it does. See 'braid table drop'.",
                    feed.name());
            remove(draft, feed);
        }
    }

    private void remove(Draft draft, Feed feed) {
        Schema.UsedEras used = usedEras(feed.name());
        draft.put(Schema.USED_ERAS, hashOf(feed.name()), new Schema.UsedEras(used.count(), used.drops() + 1));
        draft.remove(Schema.FEED, feed.id());
        editor.orders().close(draft, RequestOrdering.feed(feed.name()));
        feed.layouts().forEach(layout -> draft.remove(Schema.LAYOUT, Committed.name(feed.id(), layout.version())));
    }

    private Schema.UsedEras usedEras(String name) {
        Schema.UsedEras used = catalog.get(Schema.USED_ERAS, hashOf(name));
        return used == null ? new Schema.UsedEras(0, 0) : used;
    }

    private static int hashOf(String name) {
        return Math.floorMod(Bytes.utf8(name).checksum(), NAME_HASHES);
    }

    static void checkRoom(CatalogCopy catalog, Draft draft) {
        if (storedBytes(catalog) + draft.bytes() > MAX_CATALOG_BYTES) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE,
                    "The catalog would hold more than %d MiB, its limit. Drop feeds that are not needed. Old layouts go once their changes have passed retention, if all nodes are up."
                            .formatted(MAX_CATALOG_BYTES >> 20));
        }
        TableRoom.checkCatalog(catalog, draft.bytes());
    }

    static long storedBytes(CatalogCopy catalog) {
        return catalog.bytes() + (long) catalog.size() * RegisterRoom.OVERHEAD_BYTES;
    }
}
