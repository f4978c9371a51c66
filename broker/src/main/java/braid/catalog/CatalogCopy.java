package braid.catalog;

import braid.catalog.Schema.Branch;
import braid.catalog.Schema.Charter;
import braid.catalog.Schema.Committed;
import braid.catalog.Schema.Definition;
import braid.catalog.Schema.Duty;
import braid.catalog.Schema.Forced;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Member;
import braid.catalog.Schema.Purged;
import braid.catalog.Schema.Retired;
import braid.config.NodeConfig;
import braid.host.Disk;
import braid.host.Host;
import braid.host.NumbersFile;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ClusterSettings;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.KafkaFormat;
import braid.model.Layout;
import braid.model.Limits;
import braid.model.PartitionSet;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.wire.Bytes;
import braid.wire.Records;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The copy of the catalog that a node keeps on its disk. It is always the whole catalog as of one stamp, its version,
 * so any copy can bring any of an older {@link Edition} up to date.
 */
public final class CatalogCopy implements Catalog {
    /** Stands for the first of the configured founders, so that a node can call them before it knows who they are. */
    public static final int FIRST_SEED = 1 << 30;

    /** So many names fit a greeting. */
    private static final int ENDED_HISTORIES = 16;

    private static final NumbersFile MARK = new NumbersFile("restore-mark", 1);

    /** The kinds that change with each new table or feed. */
    private static final List<Kind<?>> APPENDED =
            List.of(Schema.FEED, Schema.LAYOUT, LastIds.KIND, RetentionRules.OF_TABLE, Keeping.KIND);

    private final Host host;
    private final int self;
    private final List<String> seeds;
    private final CopyFile file;
    private final boolean keepsNewer;
    /** Each is given the keys that have changed. */
    private final List<Consumer<NavigableSet<String>>> listeners = new ArrayList<>();

    private final Facts facts = new Facts();

    // What the data path asks for is kept decoded.
    private final Map<Integer, Member> members = new TreeMap<>();
    private final Map<Integer, Holding> holdings = new TreeMap<>();
    private final Map<Integer, Definition> definitions = new HashMap<>();
    private final Map<Integer, Feed> feedsById = new HashMap<>();
    private final Map<String, Feed> feedsByName = new TreeMap<>();

    /** For each feed, by the very fact that each was decoded from. */
    private final Map<Integer, Map<Fact, Layout>> layouts = new HashMap<>();

    private final KnownDates dates = new KnownDates();
    private Tables tables = Tables.NONE;
    private Map<Integer, KafkaFormat> kafkaFormats = Map.of();
    private Set<Integer> slow = Set.of();
    private final Map<Integer, Loan> loans = new TreeMap<>();
    private List<Recovery> recoveries = List.of();
    private volatile Charter charter = Charter.NONE;
    private volatile ShardMap shardMap = ShardMap.NONE;
    private boolean shardMapIsStale;
    private volatile Branch branch;
    private String historyName;
    private long savedHistoryId;
    private long folderMark;

    /** Addresses that nodes gave in person, for while the catalog cannot record them. */
    private final Map<Integer, String> heard = new HashMap<>();

    private Supplier<CompletableFuture<Void>> refresher =
            () -> Futures.refused(ErrorCode.UNAVAILABLE, "The node is starting.");
    private long version = Stamps.NONE;

    private volatile long drops;
    private @Nullable RetentionRules rules;
    private @Nullable DroppedTables droppedTables;
    private final CompletableFuture<Void> current = new CompletableFuture<>();
    private boolean isFromCopiedFolder;

    /** Reads the disk, and refuses one that belongs to another node. */
    public CatalogCopy(Host host, NodeConfig config) throws IOException {
        this.host = host;
        self = config.id();
        long[] mark = MARK.read(host.disk());
        folderMark = mark == null ? 0 : mark[0];
        keepsNewer = HistoryName.keepsNewer(host.disk());
        seeds = config.founders();
        file = new CopyFile(host, config.id(), facts::all, this::historyName);
        List<Fact> saved = file.load();
        branch = branchIn(saved);
        historyName = saved.isEmpty() && file.savedCluster() == 0 ? HistoryName.NONE : file.savedName();
        apply(saved);
        var unusedKeys = facts.takeChanged();
        followName(branch);
        savedHistoryId = historyId();
        if (cluster() != 0 && (cluster() != file.savedCluster() || !historyName.equals(file.savedName()))) {
            var unused = file.save();
        }
    }

    /** Returns whether a folder has had a copy and has none, which no crash brings about. Blocks. */
    public static boolean wasDeletedFrom(Disk disk) throws IOException {
        return CopyFile.wasDeleted(disk);
    }

    /** Returns the copy in the folder of a stopped node, or nothing if that is missing or damaged. Blocks. */
    public static List<Fact> factsOn(Disk disk) throws IOException {
        return CopyFile.factsOn(disk);
    }

    /** Returns the cluster that this node's folder is from, also while it has lost its copy; or 0. */
    public long clusterOfFolder() {
        return cluster() != 0 ? cluster() : file.savedCluster();
    }

    /** Returns the name of the history that this node's folder is of, which a named restore gives before the catalog has it. */
    public String historyName() {
        return historyName;
    }

    /** See {@link HistoryId}. */
    public long historyId() {
        if (cluster() == 0) {
            return HistoryId.UNKNOWN;
        }
        return hasNamedRestore() ? HistoryId.ofBackup(branch.name()) : Math.max(branch.id(), HistoryId.UNDRAWN);
    }

    /** Returns whether this folder would still be of the history with an id after a crash. */
    public boolean hasSavedHistory(long id) {
        return HistoryId.match(id, savedHistoryId);
    }

    @Override
    public boolean isHistorySaved() {
        return hasSavedHistory(historyId());
    }

    /** Returns the addresses of the configured founders. */
    public List<String> seeds() {
        return seeds;
    }

    public Schema.Folder folder() {
        return new Schema.Folder(self, folderMark);
    }

    /** Completes once the {@link #folder} durably has a new mark. */
    public CompletableFuture<Void> markFolder(long mark) {
        return host.worker("catalog")
                .submit(() -> MARK.write(host.disk(), true, mark))
                .whenComplete((hadRoom, failure) -> {
                    if (failure != null) {
                        host.loop().fail(failure);
                    }
                })
                .thenAccept(hadRoom -> {
                    if (!hadRoom) {
                        throw new BraidException(ErrorCode.DISK_FULL, "The disk of node " + self + " is full.");
                    }
                    folderMark = mark;
                });
    }

    /** Gives an empty folder the name of the first node that it meets. It is saved with the first copy. */
    public void adoptHistory(String name) {
        historyName = name;
    }

    /** Returns whether an operator has named a restore of which the catalog has no record yet. */
    public boolean hasNamedRestore() {
        return cluster() != 0 && !historyName.equals(branch.name());
    }

    /** Returns whether this folder is said to be of the same moment as the others of a restore that is under way. */
    public boolean isOfOneBackup() {
        return hasNamedRestore() && !keepsNewer;
    }

    /** Returns the names of the last few histories before this folder's, once the restore that began it is on record. */
    public List<String> endedHistories() {
        int present = branch.names().size() - 1;
        return hasNamedRestore() ? List.of() : branch.names().subList(Math.max(0, present - ENDED_HISTORIES), present);
    }

    public Branch branch() {
        return branch;
    }

    @Override
    public long cluster() {
        return charter.cluster();
    }

    @Override
    public long epoch() {
        return charter.epoch();
    }

    @Override
    public long history() {
        return charter.epoch() + branch.number();
    }

    @Override
    public int foundingShards() {
        return charter.shards();
    }

    @Override
    public ShardMap shardMap() {
        return shardMap;
    }

    @Override
    public int nodes() {
        return members.size();
    }

    @Override
    public List<Integer> replicasOf(int shard) {
        Holding holding = holdings.get(shard);
        return holding == null ? List.of() : slowLast(leaderFirst(holding));
    }

    /** Returns the nodes that hold a shard, and first the one that should lead it unless it is slow. */
    public List<Integer> leaderFirst(Holding holding) {
        Loan loan = loans.isEmpty() ? null : loans.get(holding.shard());
        return loan != null && loan.standsIn(holding) ? loan.reorder(holding) : holding.nodes();
    }

    @Override
    public List<Integer> placeOf(int shard) {
        Holding holding = holdings.get(shard);
        return holding == null ? List.of() : slowLast(holding.nodes());
    }

    @Override
    public List<Loan> loans() {
        return List.copyOf(loans.values());
    }

    @Override
    public boolean isAvoided(int node) {
        return slow.contains(node);
    }

    @Override
    public String zoneOf(int node) {
        Member member = members.get(node);
        return member == null ? "" : member.card().zone();
    }

    /** Returns the same nodes, with those that are to be avoided moved to the end. */
    public List<Integer> slowLast(List<Integer> nodes) {
        return slow.isEmpty() || Collections.disjoint(slow, nodes)
                ? nodes
                : nodes.stream().sorted(Comparator.comparing(slow::contains)).toList();
    }

    @Override
    public @Nullable String addressOf(int node) {
        if (node >= FIRST_SEED) {
            return node - FIRST_SEED < seeds.size() ? seeds.get(node - FIRST_SEED) : null;
        }
        Member member = members.get(node);
        return heard.getOrDefault(node, member == null ? null : member.card().address());
    }

    @Override
    public @Nullable Feed feed(int id) {
        return feedsById.get(id);
    }

    @Override
    public @Nullable Definition definition(int feed) {
        return definitions.get(feed);
    }

    @Override
    public Map<Integer, Feed> tables() {
        return tables;
    }

    @Override
    public PartitionSet tableIds() {
        return tables.ids();
    }

    @Override
    public Map<Integer, KafkaFormat> kafkaFormats() {
        return kafkaFormats;
    }

    @Override
    public long partitions() {
        return tables.partitions() + droppedTables().partitions();
    }

    @Override
    public @Nullable RetentionRules rules() {
        if (rules == null) {
            rules = RetentionRules.in(this);
        }
        return rules;
    }

    @Override
    public DroppedTables droppedTables() {
        if (droppedTables == null) {
            droppedTables = DroppedTables.in(this);
        }
        return droppedTables;
    }

    @Override
    public @Nullable Feed feed(String name) {
        return feedsByName.get(name);
    }

    @Override
    public List<Recovery> recoveries() {
        return recoveries;
    }

    @Override
    public Collection<Member> members() {
        return Collections.unmodifiableCollection(members.values());
    }

    @Override
    public <T> @Nullable T get(Kind<T> kind, Object name) {
        Fact fact = facts.get(kind.key(name));
        return fact == null || fact.isRemoved() ? null : Records.decode(kind.type(), fact.value());
    }

    /** Returns what was last written under a key. One that never was counts as removed. */
    public Fact factAt(String key) {
        return Objects.requireNonNullElse(facts.get(key), new Fact(key, Stamps.NONE, Bytes.EMPTY));
    }

    @Override
    public <T> List<T> all(Kind<T> kind, String namePrefix) {
        return under(kind.key(namePrefix))
                .filter(fact -> !fact.isRemoved())
                .map(fact -> Records.decode(kind.type(), fact.value()))
                .toList();
    }

    @Override
    public void onChange(Runnable listener) {
        listeners.add(keys -> listener.run());
    }

    @Override
    public void onChange(Kind<?> kind, Consumer<String> listener) {
        String prefix = kind.prefix();
        listeners.add(keys -> {
            for (String key : keys.tailSet(prefix)) {
                if (!key.startsWith(prefix)) {
                    break;
                }
                listener.accept(key.substring(prefix.length()));
            }
        });
    }

    @Override
    public CompletableFuture<Void> refresh() {
        return refresher.get();
    }

    @Override
    public Dates dates() {
        return dates.get();
    }

    @Override
    public Dates inheritedDates() {
        return dates.inherited();
    }

    @Override
    public void hearOf(List<Dates.Shift> shifts) {
        dates.hearOf(shifts);
    }

    @Override
    public boolean hasBeenCurrent() {
        return current.isDone();
    }

    @Override
    public boolean mayBeBackup() {
        return isFromCopiedFolder && !hasBeenCurrent();
    }

    public void markFromCopiedFolder() {
        isFromCopiedFolder = true;
    }

    public void markCurrent() {
        current.complete(null);
    }

    /** Completes once it {@link #hasBeenCurrent}. */
    public CompletableFuture<Void> whenCurrent() {
        return current.copy();
    }

    public void refreshBy(Supplier<CompletableFuture<Void>> way) {
        refresher = way;
    }

    public Charter charter() {
        return charter;
    }

    public @Nullable Member member(int node) {
        return members.get(node);
    }

    public @Nullable Holding holding(int shard) {
        return holdings.get(shard);
    }

    /** Returns where every shard is, the catalog first. */
    public Collection<Holding> holdings() {
        return Collections.unmodifiableCollection(holdings.values());
    }

    /** Returns the ids of the nodes that were removed. */
    public List<Integer> retired() {
        Retired retired = get(Schema.RETIRED, "");
        return retired == null ? List.of() : retired.nodes();
    }

    public boolean wasRemoved(int node) {
        Member stored = get(Schema.MEMBER, node);
        return stored == null ? retired().contains(node) : stored.duty() == Duty.REMOVED;
    }

    @Override
    public long drops() {
        return drops;
    }

    @Override
    public List<Feed> feeds() {
        return List.copyOf(feedsByName.values());
    }

    /** Returns the lines of a node's file that differ from the cluster's settings. A default may be a line left out. */
    public List<String> ignoredIn(Schema.Card card) {
        ClusterSettings file = card.configured();
        ClusterSettings settings = settings();
        if (settings == null || file == null) {
            return List.of();
        }
        List<String> ignored = new ArrayList<>(file.lines());
        ignored.removeAll(settings.lines());
        ignored.removeAll(NodeConfig.Policy.DEFAULT.asSettings().lines());
        return ignored;
    }

    /** Returns the stamp of the last change in this copy. */
    public long version() {
        return version;
    }

    @Override
    public Edition edition() {
        return new Edition(charter.epoch(), branch.number(), version);
    }

    /** Returns how many facts it has, with tombstones. */
    public int size() {
        return facts.size();
    }

    @Override
    public long bytes() {
        return facts.bytes();
    }

    /**
     * Returns what an older copy lacks, and with that the charter and the branch, which tell the history. It lacks everything
     * if it is of another history, or has missed a tombstone that is gone.
     */
    public List<Fact> factsAfter(Edition older) {
        if (!edition().isAfter(older)) {
            return List.of();
        }
        long after = !older.sharesHistoryWith(edition()) || older.version() < purgedThrough()
                ? Stamps.NONE
                : older.version();
        if (after == Stamps.NONE) {
            return facts.all();
        }
        return Stream.of(facts.after(after), facts.under(Schema.CHARTER.prefix()), facts.under(Schema.BRANCH.prefix()))
                .flatMap(List::stream)
                .distinct()
                .sorted(Comparator.comparing(Fact::key))
                .toList();
    }

    public List<Fact> tombstonesThrough(long stamp) {
        return facts.tombstonesThrough(stamp);
    }

    /** Takes in another copy's {@link #factsAfter} this one's edition, or after any earlier one. */
    public void absorb(List<Fact> delta) {
        boolean hasCharter = delta.stream().anyMatch(CatalogCopy::isCharter);

        Edition offered = hasCharter ? Edition.of(delta) : edition();
        Map<Integer, String> stillHeard = new HashMap<>();
        if (!offered.sharesHistoryWith(edition())) { // Such a delta has every fact.
            if (!offered.isAfter(edition())) {
                return;
            }
            if (offered.isOfLaterRestoreThan(edition())) { // It may be at new addresses, which it has yet to record.
                stillHeard.putAll(heard);
                stillHeard.keySet().removeIf(node -> !delta.contains(factAt(Schema.MEMBER.key(node))));
            }
            clear();
            version = Stamps.NONE;
        }
        List<Fact> news = delta.stream().filter(fact -> fact.stamp() > version).toList();
        if (!news.isEmpty()) {
            Branch before = branch;
            branch = hasCharter ? branchIn(delta) : branch;
            long purged = purgedThroughIn(news);
            if (purged > version) {
                clear();
                apply(delta);
            } else {
                apply(news);
            }
            heard.putAll(stillHeard);
            followName(before);
            if (purged != Stamps.NONE) {
                tombstonesThrough(purged).forEach(this::forget);
            }
            NavigableSet<String> changed = facts.takeChanged();
            if (isHistorySaved() && changed.stream().allMatch(this::mayBeAppended)) {
                file.append(changed.stream().map(this::factAt).toList());
            } else {
                var unused = isHistorySaved() ? file.save() : saveHistory(historyId());
            }
            tellListeners(changed);
        }
    }

    /** An appended fact leaves its earlier value in the file, so nothing is appended that erases a name or a secret. */
    private boolean mayBeAppended(String key) {
        return !factAt(key).isRemoved() && APPENDED.stream().anyMatch(kind -> key.startsWith(kind.prefix()));
    }

    private CompletableFuture<Void> saveHistory(long id) {
        return file.saveAtOnce().thenRun(() -> {
            savedHistoryId = id;
            if (!isHistorySaved()) {
                var unused = saveHistory(historyId());
            }
            tellListeners(Collections.emptyNavigableSet());
        });
    }

    private void tellListeners(NavigableSet<String> changed) {
        List.copyOf(listeners).forEach(listener -> listener.accept(changed));
    }

    /** Completes once a restart can no longer take this copy back to before the call. */
    public CompletableFuture<Void> save() {
        return file.save();
    }

    /** Uses an address for a node until its record changes or {@link #forgetHeard} is called. */
    public void hear(int node, String address) {
        heard.put(node, address);
    }

    public void forgetHeard(int node) {
        heard.remove(node);
    }

    private void apply(List<Fact> news) {
        charter = charterIn(news, charter);
        for (Fact fact : news) {
            facts.put(fact);
            version = Math.max(version, fact.stamp());
        }
        news.forEach(this::index);
        if (shardMapIsStale
                || shardMap.ranges().isEmpty()
                || news.stream().anyMatch(fact -> fact.key().startsWith(Schema.RANGE.prefix()))) {
            indexRanges();
        }
        dates.onCopyChanged(this);
    }

    /** A running cluster's new name comes with the catalog, and goes again if a recovery of the catalog loses it. */
    private void followName(Branch before) {
        boolean isUndone = historyName.equals(before.name()) && branch.name().equals(before.formerName());
        // Up to 0.6.0 no folder had a mark, and a crash could come between the saving of the copy and of the name.
        boolean isRenamed = branch.id() == 0
                ? branch.renamed().contains(self) && branch.formerName().equals(historyName)
                : branch.renames(folder(), historyName);
        if (cluster() != 0 && (historyName.equals(HistoryName.NONE) || isRenamed || isUndone)) {
            historyName = branch.name();
        }
    }

    static Branch branchIn(List<Fact> some) {
        return some.stream()
                .filter(fact -> isBranch(fact) && !fact.isRemoved())
                .map(fact -> Records.decode(Branch.class, fact.value()))
                .findAny()
                .orElse(Branch.FIRST);
    }

    static Charter charterIn(List<Fact> some, Charter otherwise) {
        return some.stream()
                .filter(CatalogCopy::isCharter)
                .map(fact -> Records.decode(Charter.class, fact.value()))
                .findAny()
                .orElse(otherwise);
    }

    private static boolean isCharter(Fact fact) {
        return fact.key().startsWith(Schema.CHARTER.prefix());
    }

    private static boolean isBranch(Fact fact) {
        return fact.key().startsWith(Schema.BRANCH.prefix());
    }

    private void clear() {

        facts.clear();
        List.of(members, holdings, definitions, feedsById, feedsByName, layouts).forEach(Map::clear);
        tables = Tables.NONE;
        kafkaFormats = Map.of();
        rules = null;
        droppedTables = null;
        slow = Set.of();
        loans.clear();
        recoveries = List.of();

        shardMapIsStale = true;
        countDrop();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes it.
    private void countDrop() {
        drops++;
    }

    private void forget(Fact fact) {
        facts.remove(fact.key());
    }

    private long purgedThrough() {
        return purgedThroughIn(under(Schema.PURGED.prefix()).toList());
    }

    private static long purgedThroughIn(List<Fact> some) {
        return some.stream()
                .filter(fact -> fact.key().startsWith(Schema.PURGED.prefix()) && !fact.isRemoved())
                .mapToLong(fact -> Records.decode(Purged.class, fact.value()).through())
                .max()
                .orElse(Stamps.NONE);
    }

    private void index(Fact fact) {
        String key = fact.key();
        if (key.startsWith(Schema.MEMBER.prefix())) {
            int node = Integer.parseInt(key.substring(Schema.MEMBER.prefix().length()));
            Member member = get(Schema.MEMBER, node);
            members.compute(node, (same, old) -> member == null || member.duty() == Duty.REMOVED ? null : member);
            heard.remove(node);
        } else if (key.startsWith(Schema.HOLDING.prefix()) && !fact.isRemoved()) {
            Holding holding = Records.decode(Holding.class, fact.value());
            holdings.put(holding.shard(), holding);
        } else if (key.startsWith(Schema.HOLDING.prefix())) {
            holdings.remove(
                    Integer.parseInt(key.substring(Schema.HOLDING.prefix().length())));
        } else if (key.startsWith(Schema.FEED.prefix())) {
            if (fact.isRemoved()) {
                countDrop();
            }
            indexFeed(Integer.parseInt(key.substring(Schema.FEED.prefix().length())));
        } else if (Stream.of(Schema.SETTINGS, RetentionRules.OF_TABLE, DroppedTables.KIND, Keeping.KIND)
                .anyMatch(kind -> key.startsWith(kind.prefix()))) {
            rules = null;
            droppedTables = null;
        } else if (key.startsWith(Schema.SLOW.prefix())) {
            slow = all(Schema.SLOW, "").stream().map(Schema.Slow::node).collect(Collectors.toSet());
        } else if (key.startsWith(Loan.KIND.prefix())) {
            loans.compute(
                    Integer.parseInt(key.substring(Loan.KIND.prefix().length())),
                    (shard, old) -> get(Loan.KIND, shard));
        } else if (key.startsWith(Schema.RECOVERY.prefix())) {
            recoveries = all(Schema.RECOVERY, "").stream()
                    .sorted(Comparator.comparingInt(Forced::number))
                    .map(Forced::recovery)
                    .toList();
        }
    }

    private void indexRanges() {
        Map<Integer, ShardRange> ranges = new HashMap<>();
        ShardMap.founding(foundingShards()).ranges().forEach(range -> ranges.put(range.shard(), range));
        all(Schema.RANGE, "").forEach(range -> ranges.put(range.shard(), range));
        ShardMap indexed = new ShardMap(ranges.values());
        shardMap = indexed.equals(shardMap) ? shardMap : indexed;
        shardMapIsStale = false;
    }

    private void indexFeed(int id) {

        Map<Fact, Layout> decoded = Objects.requireNonNullElse(layouts.remove(id), new IdentityHashMap<>());
        Feed old = feedsById.remove(id);
        if (old != null) {
            feedsByName.remove(old.name(), old); // The same delta may already have given the name to a new feed.
        }
        Definition definition = definitions.compute(id, (same, earlier) -> get(Schema.FEED, id));
        if (definition != null) {
            forgetDroppedLayouts(definition.feed());
            Feed feed = definition.feed().withLayouts(layoutsOf(id, decoded));
            feedsById.put(id, feed);
            feedsByName.put(feed.name(), feed);
        }
        Feed indexed = feedsById.get(id);
        KafkaFormat format = indexed == null ? null : indexed.ownFormat();
        if (!Objects.equals(format, kafkaFormats.get(id))) {
            kafkaFormats = new HashMap<>(kafkaFormats);
            kafkaFormats.compute(id, (same, before) -> format);
        }
        if (id <= Limits.TABLES) {
            tables = tables.with(id, feedsById.get(id));
        }
    }

    /** A reader keeps the feed as it was at its start, so all versions of a feed must share their layouts. */
    private List<Layout> layoutsOf(int feed, Map<Fact, Layout> decoded) {
        IdentityHashMap<Fact, Layout> kept = new IdentityHashMap<>();
        under(Schema.LAYOUT.key(Committed.under(feed)))
                .filter(fact -> !fact.isRemoved())
                .forEach(fact -> kept.put(
                        fact,
                        Objects.requireNonNullElseGet(
                                decoded.get(fact),
                                () -> Records.decode(Committed.class, fact.value())
                                        .layout())));
        layouts.put(feed, kept);
        return kept.values().stream()
                .sorted(Comparator.comparingLong(Layout::version))
                .toList();
    }

    /** A feed's record says which of its layouts are dropped, so those need not stay as empty values. */
    private void forgetDroppedLayouts(Feed feed) {
        String prefix = Schema.LAYOUT.key(Committed.under(feed.id()));
        for (Fact fact : under(prefix).toList()) {
            if (feed.hasDropped(Long.parseLong(fact.key().substring(prefix.length())))) {
                forget(fact);
            }
        }
    }

    private Stream<Fact> under(String prefix) {
        return facts.under(prefix).stream();
    }
}
