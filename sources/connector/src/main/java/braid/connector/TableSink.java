package braid.connector;

import static java.util.Objects.requireNonNull;

import braid.catalog.OwedRows;
import braid.client.BraidClient;
import braid.client.NamedWriter;
import braid.model.Header;
import braid.postgres.CapturedChange;
import braid.postgres.ChangeSink;
import braid.postgres.Checkpoint;
import braid.postgres.Position;
import braid.postgres.Table;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.source.Connector;
import braid.source.Connector.TableNotes;
import braid.source.Source;
import braid.wire.Bytes;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a capture's changes to tables, and keeps its checkpoint as the named writer's. It lasts for one epoch. */
final class TableSink implements ChangeSink {
    /** A delete has no value, so its JSON is in this header. */
    private static final String DELETE_HEADER = "change";

    private final BraidClient client;
    private final NamedWriter writer;
    private final Source source;
    private final SourceSpec spec;
    private final SharedBySources shared;
    private final UnsavedWrites unsaved;
    private final BiConsumer<Checkpoint, Map<String, String>> onSaved;
    private final TargetTables targets;
    private final Positions positions;
    private final StateFormat format = new StateFormat();
    private final ProgressWriter progress;
    private final SweepScout scout;
    private final Connector.Registry registry;
    private final RowDebts debts;
    private final Leftovers leftovers;
    private final Deletions deletions;
    private final Map<List<String>, String> namesByRoot = new HashMap<>();

    /** By table id, the first row that this run has written. */
    private final Map<String, Position> firstRows = new HashMap<>();

    /** The ids of the tables that this run has suspended and not defined since. After a migration, no checkpoint has them so. */
    private final Set<String> suspended = new HashSet<>();

    private final Set<String> declaredComplete = new HashSet<>();

    private Optional<Checkpoint> latest;
    private Position marker = Position.BEFORE_ALL;
    private volatile long savedLsn;
    private boolean hasBegun;

    /** The cluster's version at which the catalog was told of the tables. It may only take that after an upgrade. */
    private int progressNotedUnder;

    TableSink(
            BraidClient client,
            NamedWriter writer,
            Source source,
            Connector.Registry registry,
            SharedBySources shared,
            BiConsumer<Checkpoint, Map<String, String>> onSaved) {
        this.client = client;
        this.writer = writer;
        this.source = source;
        this.spec = source.spec();
        this.shared = shared;
        this.unsaved = new UnsavedWrites(writer, shared.memory().writes());
        this.onSaved = onSaved;
        this.targets = new TargetTables(client);
        this.positions = new Positions(writer.epoch());
        this.scout = new SweepScout(client, writer, spec.name());
        this.deletions = new Deletions(client, writer, unsaved, positions, spec.name());
        this.registry = registry;
        this.debts = new RowDebts(client, registry, targets, this::nameOf);
        this.progress = new ProgressWriter(client, writer, spec, targets, positions, debts::lackingErasedRows);
        Optional<StateFormat.State> stored = stateIn(writer, source);
        hasBegun = stored.filter(state -> isPresent(state, source)).isPresent();
        boolean isSwept = hasBegun && stored.orElseThrow().isSwept();
        leftovers = new Leftovers(client, writer, unsaved, spec, positions, isSwept ? Stream.empty() : targets.names());
        stored.filter(state -> hasBegun).stream() // After a repair, the copies and the leftovers see to those rows.
                .flatMap(state -> state.sweeps().stream())
                .filter(due -> targets.identityOf(due.target()) == due.identity())
                .forEach(deletions::add);
        latest = stored.map(state ->
                state.checkpoint().suspending(table -> wasDropped(table, state), "Its table in Braid was dropped."));
    }

    static boolean hasBegun(NamedWriter writer, Source source) {
        return stateIn(writer, source).filter(state -> isPresent(state, source)).isPresent();
    }

    private static Optional<StateFormat.State> stateIn(NamedWriter writer, Source source) {
        return writer.lastCheckpoint().flatMap(checkpoint -> StateFormat.read(checkpoint.state(), source.identity()));
    }

    private static boolean isPresent(StateFormat.State state, Source source) {
        return state.beginning() == source.beginning().ticket();
    }

    /** Returns whether the checkpoint is of the source's present history. */
    boolean hasBegun() {
        return hasBegun;
    }

    @Override
    public Optional<Checkpoint> load() {
        return latest;
    }

    @Override
    public Position highestPosition() {
        return Positions.decode(writer.highestPosition());
    }

    @Override
    public int clusterVersion() {
        return shared.clusterVersion();
    }

    @Override
    public void accept(CapturedChange change) throws InterruptedException {
        change.requireWithinLimits();
        String table = nameOf(change.definition());
        progress.onChange();
        switch (change.op()) {
            case CREATE, UPDATE, READ -> {
                firstRows.putIfAbsent(change.table(), change.position());
                write(table, change, Bytes.of(change.value()), List.of());
            }
            case DELETE -> write(table, change, null, headerOf(Bytes.of(change.value())));
            case SWEEP -> sweep(change, Sweep.boundOf(change));
            case DEFINE -> {
                if (suspended.remove(change.table()) || beginsFirstCopy(change.definition())) {
                    note(TableNotes.ofUnfilled(idOf(table)));
                }
                targets.prepare(table, spec.partitions());
                tell(change);
            }
            case SUSPEND -> {
                suspended.add(change.table());
                tell(change);
            }
            case DROP -> {
                suspended.remove(change.table());
                tell(change);
                if (targets.identityOf(table) != 0) {
                    sweep(change, change.position().toString());
                }
            }
        }
        unsaved.add(change.value().length);
    }

    @Override
    public boolean isReadyToSweep(Table table, Position olderThan) {
        Sweep sweep = Sweep.of(table, olderThan.toString());
        return isNeedless(table, sweep) || scout.hasLooked(sweep, nameOf(table));
    }

    @Override
    public boolean isSweeping() {
        return deletions.arePending();
    }

    @Override
    public void sweepSome() throws InterruptedException {
        progress.onChange();
        deletions.writeSome();
    }

    @Override
    public void onExcluded(Table table) {
        if (targets.identityOf(nameOf(table)) != 0) {
            note(TableNotes.ofExcluded(idOf(nameOf(table))));
        }
    }

    @Override
    public void onMarker(Position place) {
        marker = place;
        if (deletions.arePending()) {
            positions.pass(place);
        }
    }

    @Override
    public List<WantedRow> wantedRows(Collection<Table> captured) {
        return debts.takeOn(captured);
    }

    @Override
    public CompletableFuture<?> save(Checkpoint checkpoint) {
        if (progressNotedUnder != clusterVersion()) {
            progressNotedUnder = clusterVersion();
            List<Integer> followed = Stream.concat(latest.stream(), Stream.of(checkpoint))
                    .flatMap(Checkpoint::known)
                    .map(this::nameOf)
                    .distinct()
                    .filter(table -> targets.identityOf(table) != 0)
                    .map(this::idOf)
                    .toList();
            note(TableNotes.ofStart(progress.table().id(), followed));
        }
        latest = Optional.of(checkpoint);
        hasBegun = true;
        declareComplete(checkpoint);
        progress.writeIfReady();
        sweepLeftovers(checkpoint);
        List<Deletions.Due> sweeps = deletions.pending();
        Set<String> unswept = new HashSet<>(leftovers.pending());
        sweeps.forEach(due -> unswept.add(due.target()));
        Map<String, String> problems = unswept.stream().collect(Collectors.toMap(table -> table, deletions::problemOf));
        List<OwedRows> paid = debts.pay(checkpoint, unswept, (table, key) -> deleteErased(table, key, checkpoint));
        Bytes state = format.write(
                source.identity(),
                source.beginning().ticket(),
                checkpoint,
                table -> targets.identityOf(nameOf(table)),
                leftovers.pending().isEmpty() && clusterVersion() >= StateFormat.SWEPT_SINCE,
                sweeps.stream().filter(due -> due.lsn() < checkpoint.lsn()).toList());
        CompletableFuture<Void> saved = writer.checkpoint(state).thenRun(() -> {
            savedLsn = checkpoint.lsn();
            if (checkpoint.owed() == null) { // Otherwise the tables have yet to be made, and another follows at once.
                onSaved.accept(checkpoint, problems);
            }
        });
        progress.prepare(checkpoint, unswept, saved);
        debts.settle(paid, saved);
        return saved;
    }

    /** The copy after a suspension counts as one. That of a further partition of a captured table does not. */
    private boolean beginsFirstCopy(Table defined) {
        Checkpoint before = latest.orElseThrow();
        return !before.tables().containsKey(defined.id())
                && (before.suspended().containsKey(defined.id())
                        || before.tables().values().stream()
                                .noneMatch(other -> other.root().equals(defined.root())));
    }

    /**
     * After a loss, a table that lacks values has no snapshot, not even for a sweep. The copies write every key again, so that refusal can
     * give way to a wait for them.
     */
    private void declareComplete(Checkpoint checkpoint) {
        Set<String> unfilled = leftovers.pending();
        if (unfilled.isEmpty() || !source.beginning().followsLoss() || clusterVersion() < StateFormat.SWEPT_SINCE) {
            return;
        }
        Stream<String> ofRows = checkpoint.known().map(this::nameOf);
        List<String> due = Stream.concat(ofRows, Stream.of(TableNames.ofNews(spec), TableNames.ofProgress(spec)))
                .filter(table -> unfilled.contains(table) || table.equals(TableNames.ofProgress(spec)))
                .filter(declaredComplete::add)
                .toList();
        for (String table : due) {
            note(TableNotes.ofUnfilled(idOf(table)));
            client.await(client.admin().declareComplete(table));
        }
    }

    /** Waits until all changes so far are saved. */
    void flush() {
        client.await(writer.flush());
    }

    private void write(String table, CapturedChange change, @Nullable Bytes value, List<Header> headers)
            throws InterruptedException {
        Bytes key = Bytes.of(requireNonNull(change.key()));
        deletions.before(
                table, change.definition().schema(), change.definition().name(), key, change.position());
        writer.write(table, key, value, headers, positions.of(change.position()));
        debts.onWritten(table, key);
    }

    /** Nothing tells any more which partition had the row, so the header names the table in Braid's spelling. */
    private void deleteErased(String table, Bytes key, Checkpoint checkpoint) {
        String[] root = TableNames.rootIn(spec, table).split("\\.", 2);
        List<Header> header = headerOf(OwnChanges.of("d", spec, root[0], root[1], checkpoint));
        writer.write(table, key, null, header, positions.nextAfter(marker));
        progress.onChange();
    }

    private void sweep(CapturedChange cause, String olderThan) throws InterruptedException {
        Sweep sweep = Sweep.of(cause.definition(), olderThan);
        if (!isNeedless(cause.definition(), sweep) && !scout.hasFoundNothingFor(sweep)) {
            String target = nameOf(cause.definition());
            boolean isTruncation = cause.op() == CapturedChange.Op.SWEEP
                    && olderThan.equals(cause.position().toString());
            String json = Bytes.of(cause.value()).text();
            deletions.begin(
                    new Deletions.Due(
                            target,
                            targets.identityOf(target),
                            sweep,
                            isTruncation,
                            cause.position().lsn(),
                            json),
                    cause.position());
        }
    }

    /** A first copy into a new table leaves no older row, which spares a read of all that it wrote. */
    private boolean isNeedless(Table table, Sweep sweep) {
        Position first = firstRows.get(table.id());
        return targets.isNew(nameOf(table))
                && (first == null || first.toString().compareTo(sweep.olderThan()) >= 0);
    }

    /** They wait for the other deletes, which can be of the same rows. */
    private void sweepLeftovers(Checkpoint checkpoint) {
        try {
            if (!deletions.arePending() && leftovers.sweepSome(checkpoint, savedLsn, this::onEmptied)) {
                progress.onChange();
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            throw new CompletionException(stopped); // The checkpoint would vouch for deletes that were not written.
        }
    }

    /** An earlier source of this name may have left half a copy there, of which nothing is missing now. */
    private void onEmptied(String table) {
        flush();
        note(TableNotes.ofPaid(List.of(OwedRows.abandoned(idOf(table), spec.name())), List.of()));
    }

    private void note(TableNotes notes) {
        client.await(registry.note(notes));
    }

    private int idOf(String table) {
        return targets.make(table, spec.partitions()).id();
    }

    private void tell(CapturedChange news) {
        progress.onNews(news.definition());
        String table = TableNames.ofNews(spec);
        targets.prepare(table, 1);
        Bytes key = Json.write(Json.object().put("source", spec.name()).put("table", news.table()));
        writer.put(table, key, Bytes.of(news.value()), positions.of(news.position()));
    }

    private boolean wasDropped(Table table, StateFormat.State state) {
        return targets.identityOf(nameOf(table)) != state.targets().getOrDefault(table.id(), -1L);
    }

    private String nameOf(Table table) {
        return namesByRoot.computeIfAbsent(table.root(), root -> TableNames.of(spec, table));
    }

    static List<Header> headerOf(Bytes json) {
        return List.of(new Header(DELETE_HEADER, json));
    }
}
