package braid.control;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.control.founding.CatalogDiscovery;
import braid.control.founding.DuplicateNodeCheck;
import braid.control.founding.Founders;
import braid.control.founding.Founding;
import braid.control.founding.Joiner;
import braid.control.founding.NewsCheck;
import braid.control.founding.OnlyVoterCheck;
import braid.control.founding.Registrar;
import braid.control.settings.SettingsAdopter;
import braid.control.settings.SettingsEditor;
import braid.control.tables.Definitions;
import braid.control.tables.LayoutChanger;
import braid.control.tables.Pruner;
import braid.metadata.CatalogSync;
import braid.metadata.Editor;
import braid.metadata.NewestCensus;
import braid.metadata.Surveyor;
import braid.peer.NodeContext;
import braid.placement.Balancer;
import braid.placement.FailureDetector;
import braid.placement.LeaderHandover;
import braid.placement.LeaderLoans;
import braid.placement.MoveOrders;
import braid.placement.NodeLifecycle;
import braid.placement.PartitionRoom;
import braid.placement.RangeMover;
import braid.placement.ReplicaAssigner;
import braid.placement.ShardRetirer;
import braid.placement.SlowCheck;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.recovery.Succession;
import braid.recovery.forced.Forks;
import braid.recovery.forced.RivalCatalogCheck;
import braid.recovery.forced.ShardFinder;
import braid.recovery.forced.ShardRecovery;
import braid.recovery.restore.HistoryCheck;
import braid.recovery.restore.Restores;
import braid.recovery.salvage.LostFiles;
import braid.recovery.salvage.ReplicaDisposer;
import braid.shard.Shards;
import braid.shard.move.MoveSteps;
import braid.source.SourceStatuses;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The catalog's services on one node. Every node runs all of them; some act only while it leads the catalog. */
public final class Control {
    /** What a problem of the {@link #status} has between the names of held shards and the reason. */
    public static final String HELD = ": held";

    private final Editor editor;
    private final Surveyor surveyor;
    private final Health health;
    private final Founders founders;
    private final Founding founding;
    private final LeaderHandover handover;
    private final RangeMover mover;

    private Control(
            NodeContext context,
            Shards shards,
            CatalogCopy catalog,
            LongSupplier historyBytes,
            BooleanSupplier cutOff) {
        editor = new Editor(context, shards, catalog);
        SlowCheck slowCheck = new SlowCheck(context, shards);
        LostFiles lostFiles = new LostFiles(context.host(), shards, catalog);
        surveyor = new Surveyor(
                context, shards, catalog, historyBytes, slowCheck::isOnProbation, cutOff, lostFiles::losses);
        handover = new LeaderHandover(context, shards.replicas(), catalog);
        CatalogSync spreader = new CatalogSync(context, catalog, editor);
        CatalogDiscovery greeter = new CatalogDiscovery(context, shards.replicas(), catalog, spreader);
        founders = new Founders(context, catalog, greeter);
        founding =
                new Founding(context.loop(), context.config(), context.peers(), shards.replicas(), catalog, founders);
        health = new Health(context.loop(), context.dispatcher(), context.config(), catalog, surveyor, founding);
        ReplicaDisposer disposer = new ReplicaDisposer(context, shards, catalog, surveyor, spreader, lostFiles);
        Joiner joiner = new Joiner(context, catalog, spreader, founders, disposer::stopAsRefused);
        ReplicaReconciler reconciler = new ReplicaReconciler(context, shards, catalog, joiner, handover);

        new HistoryCheck(context.self(), catalog, context.peers().links(), founders::onOtherHistory).start();
        spreader.start();
        new Refresher(context, shards, catalog, spreader, editor).start();
        greeter.start();
        founders.start(shards.replicas().status(Catalog.SHARD));
        new NewsCheck(context.loop(), context.self(), shards.replicas(), catalog, greeter, founders).start();
        NewestCensus newest = new NewestCensus(context.self(), catalog, surveyor, spreader);
        new OnlyVoterCheck(context, shards.replicas(), catalog, founders, newest).start();
        founding.start(context.dispatcher());
        new Forks(context.loop(), context.peers(), context.self(), catalog).start();
        new DuplicateNodeCheck(context, shards.replicas(), catalog).start();
        joiner.start(reconciler::startReplicas);
        reconciler.start();
        disposer.start();
        new ShardFinder(context.loop(), context.leaders(), context.self(), shards, catalog, surveyor).start(editor);
        new RivalCatalogCheck(context.loop(), context.self(), catalog, shards.replicas(), spreader).start();
        new FailureDetector(context, shards.replicas(), catalog).start();
        slowCheck.start(editor);
        new LeaderLoans(context, shards, catalog, surveyor::fullPercent).start(editor);
        new ShardRecovery(context, shards, catalog, editor, surveyor, spreader).start(disposer);
        new Restores(context, shards, catalog, editor, surveyor).start();
        new Registrar(context, shards, catalog, editor, surveyor).start(spreader);
        new SettingsAdopter(context.config(), catalog, editor).start();
        new SettingsEditor(context, catalog, editor, surveyor).start();
        PartitionRoom room = new PartitionRoom(context.loop(), context.catalog(), context.config());
        new Definitions(context, catalog, editor, room).start(shards);
        new LayoutChanger(context, catalog, editor).start();
        new StampSync(context.loop(), context.catalog(), context.leaders()).start(editor, shards);
        new Pruner(context, catalog, editor).start();
        new Purger(catalog, editor).start();
        new NodeLifecycle(catalog, editor, surveyor).start(shards);
        mover = new RangeMover(context.loop(), context.leaders(), catalog, editor, surveyor);
        mover.start(shards);
        new MoveOrders(context, catalog, editor, surveyor, mover).start();
        new MoveSteps(context.loop(), catalog, context.leaders(), shards).start(context.dispatcher());
        long stayMicros = context.config().tuning().moves().endedStayMicros();
        new ShardRetirer(context.loop(), context.leaders(), catalog, editor, shards.replicas(), stayMicros).start();
        new ReplicaAssigner(
                        context, catalog, editor, surveyor, mover, leader -> Succession.isUnrecorded(catalog, leader))
                .start(shards);
        if (context.config().tuning().moves().followLoad()) {
            new Balancer(context, catalog, editor, surveyor, mover, room).start(shards);
        }
        health.start(new SourceStatuses(context));
        context.counters().add("catalog_bytes", catalog::bytes);
        context.counters().add("lost_files", () -> lostFiles.losses().files().size());
    }

    public static Control start(
            NodeContext context,
            Shards shards,
            CatalogCopy catalog,
            LongSupplier historyBytes,
            BooleanSupplier cutOff) {
        return new Control(context, shards, catalog, historyBytes, cutOff);
    }

    /** Returns the way to change the catalog, also for records of a new {@link braid.catalog.Kind}. */
    public Editor editor() {
        return editor;
    }

    public Surveyor surveyor() {
        return surveyor;
    }

    public RangeMover mover() {
        return mover;
    }

    /** Asks every node how it is. While the catalog is down, it goes by this node's copy. */
    public CompletableFuture<ClusterStatus> status() {
        return health.status();
    }

    /** Says what a new cluster waits for, or returns null once it has formed, and while it may not be new. */
    public @Nullable String waitingFor() {
        return founding.isKnownToBeNew() ? founding.waitingFor() : null;
    }

    /** Returns why this node turns clients away, or null if it does not. */
    public @Nullable String doubt() {
        return founders.doubt();
    }

    /** Hands every leadership away, for good. When it completes, within a few seconds, the process can end unnoticed. */
    public CompletableFuture<Void> prepareToStop() {
        return handover.leave();
    }
}
