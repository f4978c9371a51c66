package braid.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.host.Disk;
import braid.model.View;
import braid.shard.loss.Anchor;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters that begin with one or two nodes. The first node's logs then begin with entries by which it needs nobody. */
class GrowthTest extends Story {
    private static final String EARLY_KEY = "Qz7#kW2$";

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "catalog"})
    void theFirstNodeLeadsNothingAloneOnceDamageHasCutItsJournal(String alsoLost) throws IOException {
        beginAlone();
        grow();
        damageTheEarlyWrite();
        disk().delete(alsoLost);
        disk().syncFolder();

        assertWaitsForTheOthers();
        assertNothingIsLost(0);
    }

    @Test
    void aSurvivorLeadsNothingAloneOnceDamageHasCutItsJournal() throws IOException {
        int recoveries = surviveAlone();
        node(1).restart();
        node(2).restart();
        awaitThreeCopies();
        damageTheEarlyWrite();

        assertWaitsForTheOthers();
        assertNothingIsLost(recoveries);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFolderFromBeforeTheGrowthLeadsNothingAlone(boolean leavesNoTrace) {
        beginAlone();
        SimDisk.Image early = disk().copy();
        grow();

        node(0).host.crash();
        if (leavesNoTrace) {
            disk().restore(early);
        } else {
            disk().copyIn(early);
        }

        assertWaitsForTheOthers();
        assertNothingIsLost(0);
    }

    @Test
    void anOperatorCanRecoverFromACutLog() throws IOException {
        start(new Plan(1, 2, Policy.DEFAULT, Tuning.DEFAULT), 20, 1);
        world.await(cluster.operator.writer().put("orders", EARLY_KEY, "to be lost"));
        grow();
        damageTheEarlyWrite();
        node(1).destroy();
        node(2).destroy();
        node(0).restart();
        pass(4);

        assertThat(world.await(ForcedRecovery.ofAll(cluster.operator.admin()))).hasSize(3);
        awaitHealth();
    }

    @Test
    void aNodeThatListsOnlyItselfTakesNoSecondOne() {
        beginAlone();
        cluster.addNode();
        cluster.addNode();
        pass(20);

        assertThat(catalog().members()).hasSize(1);
        save("still alone");
        grow();
        assertNothingIsLost(0);
    }

    /** At first the folder's copy of the catalog is behind its log. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRolledBackFolderFromWhenItsNodeWasAloneTakesNoWriteWhileItIsCutOff(int secondsOld) {
        start(new Plan(1, 2, Policy.DEFAULT, Tuning.DEFAULT), 20, 1);
        pass(secondsOld);
        SimDisk.Image early = disk().copy();
        grow();
        cluster.nodes.forEach(node -> node.host.kill());

        disk().restore(early);

        assertTakesNoWriteAlone();
        assertNothingIsLost(0);
    }

    @ExpectedToFail
    void aFolderFromWhenItsNodeWasAloneTakesNoWriteThoughItsSettingsAreRolledBackWithIt() {
        beginAlone();
        SimDisk.Image early = disk().copy();
        grow();
        cluster.nodes.forEach(node -> node.host.kill());

        disk().restore(early);
        restartWithFounders(1);
        CompletableFuture<?> write =
                cluster.client(cluster.newHost("astray")).writer().put("orders", "astray", "value");
        pass(20);

        assertThat(write).as(ExpectedToFail.SYMPTOM).isNotCompleted();
    }

    /** Its disk could as well be from before a growth that went on to its end. */
    @Test
    void aNodeThatRestartsBeforeTheSecondOneVotesWaitsForItAndNeedsNoRecovery() {
        beginAlone();
        cluster.addNode();
        restartWithFounders(2);
        world.runUntil(
                () -> node(0).isRunning() && catalog().replicasOf(Catalog.SHARD).size() == 2);
        node(1).host.crash();
        pass(1);

        assertTakesNoWriteAlone();
        grow();
        assertNothingIsLost(0);
    }

    @Test
    void aSurvivorThatRestartsBeforeItsShardsHaveGrownNeedsNoSecondRecoveryOnceTheOthersRun() {
        int recoveries = surviveAlone();
        node(1).restart();
        world.runUntil(() -> catalog().replicasOf(Catalog.SHARD).size() == 2);
        node(1).host.crash();
        pass(1);

        assertTakesNoWriteAlone();
        assertNothingIsLost(recoveries);
    }

    @Test
    void aSurvivorsOldDiskTakesNoWriteAndStopsNoSoundNode() {
        int recoveries = surviveAlone();
        SimDisk.Image alone = disk().copy();
        cluster.nodes.forEach(SimNode::startIfDown);
        awaitThreeCopies();
        save("grown");
        cluster.nodes.forEach(node -> node.host.kill());

        disk().restore(alone);

        assertTakesNoWriteAlone();
        assertNothingIsLost(recoveries);
    }

    @Test
    void aSurvivorThatRestartsAloneSaysWhomItWaitsForAndCanBeRecoveredAgain() {
        int recoveries = surviveAlone();
        node(0).restart();
        pass(20);

        assertThat(world.await(cluster.operator.admin().status()).shards())
                .allMatch(shard -> shard.leader() < 0 && shard.waitingFor().equals(List.of(1, 2)));
        assertThat(world.await(ForcedRecovery.ofAll(cluster.operator.admin()))).hasSize(recoveries);
        writer = new SimWriter(cluster);
        save("alone again");
        cluster.nodes.forEach(SimNode::startIfDown);
        assertNothingIsLost(2 * recoveries);
    }

    @Test
    void anOperatorsWordThatTheFolderIsTheLatestLetsASurvivorGoOnAloneForOneStart() throws IOException {
        int recoveries = surviveAlone();
        node(0).host.kill();
        node(0).host.restart();
        Anchor.acceptMove(disk());

        node(0).restart();
        save("alone again");

        assertTakesNoWriteAlone();
        assertNothingIsLost(recoveries);
    }

    @Test
    void anOperatorsWordThatTheFolderIsTheLatestDoesNotPassToACopyOfIt() throws IOException {
        surviveAlone();
        node(0).host.kill();
        node(0).host.restart();
        Anchor.acceptMove(disk());
        node(0).host.kill();
        disk().copyIn(disk().copy());

        node(0).restart();
        pass(20);

        assertThat(cluster.leaderOf(Catalog.SHARD)).isEmpty();
        assertThat(cluster.leaderOf(0)).isEmpty();
        cluster.nodes.forEach(SimNode::startIfDown);
        pass(20);
        // An unnamed copy of a shard's only replica is held.
        world.await(cluster.operator.admin().recordRestore());
        awaitHealth();
    }

    @Test
    void aCatalogThatIsRecoveredFromAnOldDiskLetsNoShardOfThatDiskGoOn() {
        surviveAlone();
        node(0).restart();
        pass(5);

        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), Catalog.SHARD));
        pass(20);

        assertThat(cluster.leaderOf(Catalog.SHARD)).isPresent();
        assertThat(cluster.leaderOf(0)).isEmpty();
        cluster.nodes.forEach(SimNode::startIfDown);
        assertNothingIsLost(4);
    }

    @ParameterizedTest
    @MethodSource("runs")
    void aClusterGrowsUnderRandomFaultsAndThenOutlivesDamageAnywhereInAJournal(int run) {
        var unused = world.random().ints(run * 1_000L).sum(); // Every story has the same seed.
        start(new Plan(run % 4 == 0 ? 2 : 1, 3, Policy.DEFAULT, run % 3 == 0 ? SMALL : Tuning.DEFAULT), 20, 2);
        List<SimHost> clients = new ArrayList<>();
        Traffic traffic = new Traffic(cluster, List.of(orders), clients);
        Faults faults = new Faults(cluster, false, clients, line -> {});
        faults.spareTheDisks();
        while (cluster.nodes.size() < 3) {
            traffic.schedule(150, 3_000_000).forEach(burst -> world.schedule(burst, faults::strike));
            world.runFor(world.random().nextLong(1_000_000));
            cluster.addNode();
            if (node(0).config.founders().size() == 1) {
                restartWithFounders(2);
            }
            pass(3);
        }
        faults.suspend();
        awaitThreeCopies();

        for (int round = 0; round < 3; round++) {
            node(0).host.crash();
            disk().flipRandomBit("journal-");
            node(0).restart();
            faults.resume();
            traffic.schedule(50, 2_000_000).forEach(burst -> world.schedule(burst, faults::strike));
            pass(2);
            faults.suspend();
            awaitThreeCopies();
        }

        await(traffic::isDone);
        SimReader audit = readToEnd(reader());
        cluster.history.settle(audit.readingOf(View.WHOLE_FEED), 0);
        traffic.verify();
        assertThat(catalog().recoveries()).isEmpty();
        assertThat(catalog().epoch()).isZero();
    }

    static IntStream runs() {
        return IntStream.range(0, Integer.getInteger("growth.runs", 24));
    }

    private void beginAlone() {
        start(new Plan(1, 2, Policy.DEFAULT, Tuning.DEFAULT), 20, 1);
        save(EARLY_KEY);
        pass(1);
    }

    /** Returns how many recoveries that has put on record. */
    private int surviveAlone() {
        start(new Plan(3, 2, Policy.DEFAULT, Tuning.DEFAULT), 20, 1);
        pass(1);
        for (SimNode lost : List.of(node(1), node(2))) {
            lost.host.crash();
            lost.host.disk().wipe();
        }
        pass(4);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
        save(EARLY_KEY);
        return catalog().recoveries().size();
    }

    private void grow() {
        while (cluster.nodes.size() < 3) {
            cluster.addNode();
        }
        restartWithFounders(3);
        awaitThreeCopies();
    }

    private void restartWithFounders(int count) {
        node(0).listFounders(count);
        node(0).restart();
    }

    /** Starts node 0 while the others are down, and then those. */
    private void assertTakesNoWriteAlone() {
        node(0).restart();
        SimHost host = cluster.newHost("astray");
        CompletableFuture<?> write = cluster.client(host).writer().put("orders", "astray", "value");
        pass(20);

        assertThat(write).isNotCompleted();
        assertThat(node(0).counter("elections_total")).isZero();
        host.crash();
        cluster.nodes.forEach(SimNode::startIfDown);
    }

    private void awaitThreeCopies() {
        await(() -> cluster.isHealthy()
                && IntStream.range(Catalog.SHARD, cluster.plan.shards())
                        .allMatch(shard -> cluster.votersOf(shard).size() == 3));
        pass(1);
    }

    private void damageTheEarlyWrite() throws IOException {
        node(0).host.crash();
        try (Disk.File file = disk().open("journal-0")) {
            byte[] bytes = new byte[(int) file.size()];
            file.read(0, bytes, 0, bytes.length);
            disk().flipBit("journal-0", new String(bytes, ISO_8859_1).indexOf(EARLY_KEY));
        }
    }

    /** The second start finds a journal in which the damage no longer shows. */
    private void assertWaitsForTheOthers() {
        writer = new SimWriter(cluster); // The earlier clients know only the first node.
        cluster.remember(
                world.await(cluster.client(cluster.newHost("admin")).admin().createTable("payroll", 4)));
        save(20, i -> "without the first " + i);
        cutFromPeers(node(0));
        for (int start = 0; start < 2; start++) {
            node(0).restart();
            pass(10);
            assertThat(node(0).counter("elections_total")).isZero();
        }
        network.heal();
        awaitThreeCopies();
        assertThat(catalog().feed("payroll")).isNotNull();
    }

    private void assertNothingIsLost(int recoveries) {
        awaitThreeCopies();
        save(20, i -> "afterwards " + i);
        assertThat(readToEnd(reader().via(node(0))).changes).hasSameSizeAs(cluster.history.writes());
        assertThat(catalog().recoveries()).hasSize(recoveries);
    }

    private Catalog catalog() {
        return node(0).node().context().catalog();
    }

    private SimDisk disk() {
        return node(0).host.disk();
    }
}
