package braid.recovery.salvage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.Admin;
import braid.client.BraidClient;
import braid.client.NamedWriter;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.model.Feed;
import braid.model.PartitionSet;
import braid.model.TableRetention;
import braid.protocol.AdminProtocol.Recovered;
import braid.recovery.ReturningNodes;
import braid.recovery.salvage.LostChanges.Change;
import braid.shard.Shard;
import braid.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node that a recovery has left out has values whose changes retention has removed, and commands that the catalog has lost. */
class LostValuesTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final Feed customers = cluster.await(cluster.admin
            .keeping(TableRetention.of(Duration.ofSeconds(2)))
            .keepingLatest()
            .createTable("customers", 12));
    private final BraidClient others = cluster.connect(1);

    @Test
    void aReturningNodeSavesTheValuesThatTheClusterLacksAndNoOthers() {
        put("shared", "1");
        awaitTrims();
        cluster.kill(0);
        List<String> lost = IntStream.range(0, 30).mapToObj(i -> "lost" + i).toList();
        lost.forEach(key -> put(key, "1"));
        awaitTrims();

        recoverFromNodeZero();

        ReturningNodes.Salvaged found = ReturningNodes.salvage(cluster, 1);
        assertThat(found.keys().get("customers")).containsExactlyInAnyOrderElementsOf(lost);
        assertThat(found.records()).isNotEmpty().allMatch(line -> line.contains("Deletes among those may be missing"));
    }

    @Test
    void valuesThatTheSurvivorWasStillCopyingAreNamedInThePreviewAndSaved() {
        cluster.runFor(1_000);
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (!(from.equals("db0")
                    && envelope.message().getClass().getSimpleName().equals("GetValuePages"))) {
                forward.accept(envelope, 0);
            }
        });
        cluster.kill(0);
        List<String> keys = IntStream.range(0, 30).mapToObj(i -> "key" + i).toList();
        keys.forEach(key -> put(key, "1"));
        awaitTrims();
        cluster.start(0);
        cluster.runFor(5_000);
        cluster.kill(1, 2);
        cluster.world.network().intercept(null);
        cluster.runFor(4_000);
        assertThat(cluster.await(cluster.connect(0).admin().previewRecovery())).anyMatch(Recovered::lacksFiles);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.runFor(5_000);

        cluster.start(1);
        cluster.start(2);
        cluster.runFor(20_000);

        assertThat(ReturningNodes.salvage(cluster, 1).keys().get("customers"))
                .containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void aShardThatStartsEmptyHasNoSnapshotUntilItsTableIsDeclaredComplete() {
        TestCluster six = TestCluster.of(6);
        six.await(six.admin.keepingLatest().createTable("customers", 48));
        six.write("customers", "key", 100);
        six.kill(3, 4, 5);
        six.runFor(4_000);
        BraidClient client = six.connect(0);
        six.await(ForcedRecovery.ofAll(client.admin()));
        six.await(client.admin().keepingLatest().createTable("later", 48));
        ReadOptions snapshot =
                ReadOptions.feed("customers").from(Start.snapshot()).untilNow();

        assertThatThrownBy(() -> six.read(snapshot)).hasMessageContaining("started shard");
        assertThat(six.read(ReadOptions.feed("later").from(Start.snapshot()).untilNow()))
                .isEmpty();
        six.await(client.admin().declareComplete("customers"));
        assertThat(six.read(snapshot)).hasSizeBetween(1, 99);
    }

    @Test
    void aStoppedFolderGivesEachKeysValueOnceAndBeforeItsHistory() throws IOException {
        put("quiet", "old");
        put("busy", "old");
        awaitTrims();
        put("busy", "new");
        cluster.runFor(100);
        cluster.kill(1);

        assertThat(allOn(1))
                .containsExactlyInAnyOrder("quiet=old", "busy=old", "busy=new")
                .containsSubsequence("busy=old", "busy=new");
    }

    @Test
    void aValueWhoseErasureIsLoggedIsNotSalvaged() throws IOException {
        put("ada", "Turin");
        awaitTrims();
        var unused = others.admin().erase("customers", Bytes.utf8("ada"));
        cluster.world.runUntil(() -> cluster.node(1).shards().all().stream()
                .anyMatch(shard -> !shard.erased().all().isEmpty()));
        cluster.runFor(10); // A follower may apply an entry before it has written it.
        cluster.kill(1);

        assertThat(allOn(1)).containsExactly("ada=null");
    }

    @Test
    void everyLostCommandIsListedAndNoOther() {
        Admin admin = others.admin();
        for (String table : List.of("invoices", "scratch", "people", "untouched")) {
            cluster.await(admin.keeping(TableRetention.of(Duration.ofDays(3))).createTable(table, 3));
        }
        cluster.await(others.writer().put("people", "ada", "Turin"));
        cluster.runFor(2_000);
        cluster.kill(0);
        cluster.await(admin.keeping(TableRetention.of(Duration.ofDays(400)))
                .keepingLatest()
                .createTable("ledger", 1));
        cluster.await(admin.previewRetention("invoices", Duration.ofDays(90).toMillis(), null)
                .thenCompose(admin::changeRetention));
        cluster.await(admin.previewRetention("people", TableRetention.AS_THE_CLUSTER, null)
                .thenCompose(admin::changeRetention));
        cluster.await(admin.discardLatest("customers"));
        cluster.await(admin.previewDropTable("scratch").thenCompose(admin::dropTable));
        cluster.await(admin.erase("people", Bytes.utf8("ada")));

        recoverFromNodeZero();

        assertThat(ReturningNodes.salvage(cluster, 1).records())
                .containsExactlyInAnyOrder(
                        "table ledger (#6): 1 partition, 1 stream",
                        "retention 400d for table ledger",
                        "keep latest for table ledger",
                        "retention 90d for table invoices",
                        "the cluster's retention for table people",
                        "keep changes for table customers",
                        "drop of table scratch",
                        "erasure of the key whose SHA-256 begins with fdee430d40bd57de for table people");
    }

    @Test
    void onlyTheChangesUpToANamedWritersLastOneMayBeSentAgain() throws IOException {
        cluster.await(others.admin().createTable("ledger", 1));
        cluster.runFor(1_000);
        cluster.kill(0);
        NamedWriter outbox = cluster.await(others.openNamedWriter("outbox"));
        outbox.put("ledger", Bytes.utf8("named"), Bytes.utf8("1"), Bytes.utf8("1"));
        cluster.await(outbox.flush());
        cluster.await(others.writer().put("ledger", "plain", "1"));

        recoverFromNodeZero();

        Map<String, Boolean> resent = new HashMap<>();
        for (String name : ReturningNodes.filesOn(cluster, 1)) {
            LostFile.open(cluster.host(1).disk(), name)
                    .read(
                            any -> true,
                            change -> resent.put(change.content().key().text(), change.mayBeResent()));
        }
        assertThat(resent).isEqualTo(Map.of("named", true, "plain", false));
    }

    private List<String> allOn(int node) throws IOException {
        List<Change> changes = new ArrayList<>();
        for (LostChanges replica : ReplicaChanges.allOn(cluster.host(node).disk())) {
            replica.read(any -> true, changes::add);
        }
        return changes.stream()
                .map(Change::content)
                .map(each -> each.key().text() + "="
                        + (each.value() == null ? null : each.value().text()))
                .toList();
    }

    private void put(String key, String value) {
        cluster.await(others.writer().put("customers", key, value));
    }

    private void awaitTrims() {
        cluster.runFor(100);
        cluster.world.runUntil(() -> cluster.node(1).shards().all().stream().noneMatch(this::hasHistory));
        cluster.runFor(5_000);
    }

    private boolean hasHistory(Shard shard) {
        return shard.logs()
                .retainedTables(PartitionSet.ofTables(customers.id()))
                .findAny()
                .isPresent();
    }

    private void recoverFromNodeZero() {
        cluster.runFor(500);
        cluster.kill(1, 2);
        cluster.start(0);
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        cluster.start(1);
        cluster.start(2);
        cluster.runFor(20_000);
    }
}
