package braid.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Admin;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.link.Futures;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.TableRetention;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.TableProtocol.RetentionChange;
import braid.protocol.TableProtocol.TableDrop;
import braid.simulation.MarkedValues;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each table has its own retention and its share of a size limit, and can be dropped. */
class TableLifetimesTest extends Story {
    private static final TableRetention A_MINUTE = TableRetention.of(Duration.ofMinutes(1));

    private final MarkedValues clicks = new MarkedValues(world.random());

    @Test
    void aShortRetentionErasesOneTableAndExpiresOnlyItsReaders() {
        startWithClicks(Policy.DEFAULT, A_MINUTE);
        Cursor ofClicks = firstCursorOf("clicks");
        Cursor ofBoth = firstCursorOf("both");
        Cursor ofOrders = firstCursorOf("orders");
        assertThat(filesWithClicks()).isNotEmpty();

        pass(90);

        assertThat(filesWithClicks()).isEmpty();
        assertRefused(ErrorCode.CURSOR_EXPIRED, () -> read("clicks", Start.after(ofClicks)));
        assertRefused(ErrorCode.CURSOR_EXPIRED, () -> read("both", Start.after(ofBoth)));
        assertThat(read("orders", Start.after(ofOrders))).hasSize(19);
        click(5);
        assertThat(read("both", Start.earliest())).hasSize(25);
    }

    @Test
    void aTableOutlivesTheClustersRetentionOnceItIsGivenALongerOne() {
        startWithClicks(keeping(Duration.ofMinutes(1)), TableRetention.DEFAULT);
        RetentionChange change = preview("clicks", Duration.ofHours(1).toMillis(), null);
        assertThat(change.shortens()).isFalse();
        world.await(admin().changeRetention(change));

        pass(90);

        assertThat(read("both", Start.earliest()))
                .hasSize(40)
                .allMatch(kept -> kept.table().equals("clicks"));
        world.await(admin().changeRetention(preview("clicks", TableRetention.AS_THE_CLUSTER, null)));
        pass(15);
        assertThat(node(0).host.disk().list("history.")).isEmpty();
    }

    @Test
    void aNodeThatHasNotHeardOfALongerRetentionTrimsNothing() {
        start(new Plan(6, 2, Policy.DEFAULT, SMALL), 20, 1);
        world.await(admin().keeping(A_MINUTE).createTable("clicks", 20, "", 1));
        click(40);
        pass(1);
        keepCatalogFrom(cluster.nodes.stream()
                .filter(node -> !cluster.replicasOf(Catalog.SHARD).contains(node))
                .toList());
        world.await(
                admin().changeRetention(preview("clicks", Duration.ofHours(1).toMillis(), null)));

        pass(90);

        assertThat(read("clicks", Start.earliest())).hasSize(40);
    }

    @Test
    void aFloodUnderTheClustersSizeLimitErasesNothingOfASmallTable() {
        startWithClicks(new Policy(Duration.ofDays(1), 400_000, Policy.DEFAULT.replaceAfter()), TableRetention.DEFAULT);

        flood();

        assertThat(historyBytes()).isBetween(300_000L, 400_000L);
        assertThat(read("orders", Start.afterStamp(0))).hasSize(20);
    }

    /** Each of the flood's files has a header with all of the small table's partitions, and stays to link that table's files. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLongFloodErasesNothingOfASmallTableWithManyPartitions(boolean isStillWritten) {
        start(new Plan(3, 2, new Policy(Duration.ofDays(1), 400_000, Policy.DEFAULT.replaceAfter()), SMALL), 20_000, 1);
        world.await(admin().createTable("clicks", 20, "", 1));
        int saved = save(3_000, i -> "key" + i).size();

        for (int i = 0; i < 400; i++) {
            click(40);
            saved += isStillWritten && i % 2 == 0 ? save(1, unused -> "key0").size() : 0;
            world.runFor(100_000);
        }
        pass(10);

        assertThat(read("orders", Start.afterStamp(0))).hasSize(saved);
        assertThat(historyBytes()).isLessThan(400_000);
        node(0).host.crash();
        node(0).host.disk().wipe();
        node(0).restart();
        awaitHealth();
        pass(20);
        assertThat(historyBytes()).isLessThan(400_000);
        assertThat(read("orders", Start.afterStamp(0))).hasSize(saved);
    }

    @Test
    void trimsGoOnWhileAnotherTablesRuleKeepsChanging() {
        startWithClicks(Policy.DEFAULT, A_MINUTE);
        for (SimNode node : cluster.nodes) { // So that they vote at different moments of each second.
            node.host.kill();
            long now = world.nowMicros();
            world.runFor(1_000_000 - now % 1_000_000 + node.id() * 330_000L);
            node.restart();
            awaitHealth();
        }

        for (int i = 0; i < 900; i++) {
            world.await(admin().changeRetention(
                            preview("orders", Duration.ofHours(2).plusSeconds(i).toMillis(), null)));
            world.runFor(100_000);
        }

        assertThat(filesWithClicks()).isEmpty();
    }

    @Test
    void aTableStaysWithinItsOwnSize() {
        startWithClicks(Policy.DEFAULT, TableRetention.DEFAULT.withSizeLimit(200_000));

        flood();

        assertThat(read("clicks", Start.earliest()).size() * 200).isBetween(120_000, 225_000);
        assertThat(historyBytes()).isLessThan(300_000);
        assertThat(read("orders", Start.afterStamp(0))).hasSize(20);
    }

    @Test
    void keepingLessIsPreviewedWithTheGroupsThatWouldExpire() {
        startWithClicks(Policy.DEFAULT, TableRetention.DEFAULT);
        world.await(cluster.operator.groups().checkpoints("behind", "both", Start.earliest()));
        world.await(cluster.operator.groups().checkpoints("elsewhere", "orders", Start.earliest()));
        pass(120);
        world.await(cluster.operator.groups().checkpoints("recent", "clicks", Start.latest()));
        click(7);

        RetentionChange change = preview("clicks", A_MINUTE.millis(), null);

        assertThat(change.shortens()).isTrue();
        assertThat(change.changes()).isEqualTo(40);
        assertThat(world.await(admin().groupsExpiredBy(change))).containsExactly("behind");
        world.await(admin().changeRetention(preview("clicks", null, 1L << 30)));
        assertRefused(ErrorCode.CONFLICT, () -> world.await(admin().changeRetention(change)));
    }

    @Test
    void theDoctorGoesByTheRetentionOfAGroupsOwnTables() {
        startWithClicks(Policy.DEFAULT, A_MINUTE);
        world.await(cluster.operator.groups().checkpoints("ads", "clicks", Start.earliest()));
        world.await(cluster.operator.groups().checkpoints("billing", "orders", Start.earliest()));

        pass(50);
        assertThat(subjectsOf(Ailment.GROUP_NEAR_EXPIRY))
                .singleElement()
                .asString()
                .contains("ads");
        pass(40);
        assertThat(subjectsOf(Ailment.GROUP_EXPIRED)).singleElement().asString().contains("ads");
        assertThat(subjectsOf(Ailment.GROUP_NEAR_EXPIRY)).isEmpty();
    }

    @Test
    void aGroupFromEarliestCountsOnlyWhatEachTableHasKept() {
        startWithClicks(Policy.DEFAULT, A_MINUTE);
        pass(90);
        click(5);

        world.await(cluster.operator.groups().checkpoints("late", "both", Start.earliest()));

        assertThat(world.await(cluster.operator.groups().show("late"))
                        .streams()
                        .get(0)
                        .lag()
                        .changes())
                .isEqualTo(25);
    }

    @Test
    void kafkaOffsetsPassOverNoChangeOfATableThatKeepsMore() {
        startWithClicks(Policy.DEFAULT, A_MINUTE);
        pass(90);

        assertThat(earliestOffsetOf("orders"))
                .extracting(Offset::changes, Offset::stranded)
                .containsExactly(0L, 0L);
        assertThat(earliestOffsetOf("clicks"))
                .extracting(Offset::changes, Offset::stranded)
                .containsExactly(40L, 0L);
        assertThat(earliestOffsetOf("both"))
                .extracting(Offset::changes, Offset::stranded)
                .containsExactly(60L, 20L);
    }

    @Test
    void kafkaOffsetsPassOverNoChangeOfATableThatASizeLimitHasSpared() {
        startWithClicks(new Policy(Duration.ofDays(1), 400_000, Policy.DEFAULT.replaceAfter()), TableRetention.DEFAULT);
        world.await(admin().createFeed("by-shard", List.of("orders", "clicks"), 2));
        flood();

        assertThat(earliestOffsetOf("by-shard").stranded()).isPositive();
    }

    @Test
    void aReplicaWithAnEmptyDiskCopiesRewrittenFilesAndADamagedOneIsMended() {
        startWithClicks(Policy.DEFAULT, A_MINUTE);
        pass(90);
        node(2).host.kill();
        node(2).host.disk().wipe();
        node(2).restart();
        awaitHealth();
        node(1).host.disk().flipRandomBit("history.");
        pass(700);

        for (SimNode node : cluster.nodes) {
            for (int shard = 0; shard < 2; shard++) {
                var logs = SimCluster.shardOn(node, shard).logs();
                assertThat(logs.history().isWhole()).isTrue();
                assertThat(world.await(logs.history().copies().check(0, 0, 100)).bytes())
                        .isPositive();
            }
        }
        assertThat(filesWithClicks()).isEmpty();
        assertThat(read("both", Start.earliest())).hasSize(20);
    }

    @Test
    void aDropIsRefusedWhileAnotherFeedHasTheTable() {
        startWithClicks(Policy.DEFAULT, TableRetention.DEFAULT);
        assertRefused(ErrorCode.CONFLICT, () -> world.await(admin().previewDropTable("clicks")));
        world.await(admin().dropFeed("both"));
        TableDrop preview = world.await(admin().previewDropTable("clicks"));
        world.await(admin().createFeed("again", List.of("clicks"), 1));

        assertThat(preview.changes()).isEqualTo(40);
        assertRefused(ErrorCode.CONFLICT, () -> world.await(admin().dropTable(preview)));
    }

    @Test
    void aDroppedTableLeavesEveryDiskAndItsCursorsNeverWorkAgain() {
        startWithClicks(Policy.DEFAULT, TableRetention.DEFAULT);
        Cursor old = firstCursorOf("clicks");
        world.await(admin().dropFeed("both"));
        TableDrop preview = world.await(admin().previewDropTable("clicks"));

        world.await(admin().dropTable(preview));
        pass(20);

        assertThat(filesWithClicks()).isEmpty();
        assertRefused(ErrorCode.NOT_FOUND, () -> read("clicks", Start.after(old)));
        assertRefused(ErrorCode.NOT_FOUND, () -> click(1));
        world.await(admin().createTable("clicks", 20, "", 1));
        click(3);
        world.await(admin().dropTable(preview)); // A late repeat.
        assertThat(read("clicks", Start.earliest())).hasSize(3);
        assertRefused(ErrorCode.CURSOR_FOREIGN, () -> read("clicks", Start.after(old)));
        assertThat(read("orders", Start.afterStamp(0))).hasSize(20);
    }

    @Test
    void aNodeThatWasDownErasesADroppedTableWhenItReturns() {
        startWithClicks(Policy.DEFAULT, TableRetention.DEFAULT);
        world.await(admin().dropFeed("both"));
        node(2).host.kill();
        world.await(admin().previewDropTable("clicks").thenCompose(admin()::dropTable));
        pass(20);

        node(2).restart();
        pass(70);

        assertThat(filesWithClicks()).isEmpty();
    }

    /** Saves 20 orders and then 40 clicks. The feed {@code both} has both tables. */
    private void startWithClicks(Policy policy, TableRetention retention) {
        start(new Plan(3, 2, policy, SMALL), 20, 1);
        world.await(admin().keeping(retention).createTable("clicks", 20, "", 1));
        world.await(admin().createFeed("both", List.of("orders", "clicks"), 1));
        save(20, i -> "order" + i);
        click(40);
    }

    private void click(int count) {
        world.await(Futures.all(IntStream.range(0, count)
                .mapToObj(i -> cluster.operator.writer().put("clicks", Bytes.utf8("click" + i), clicks.next()))
                .toList()));
    }

    private void flood() {
        for (int i = 0; i < 150; i++) {
            click(40);
            world.runFor(100_000);
        }
        pass(10);
    }

    private RetentionChange preview(String table, Long millis, Long bytes) {
        return world.await(admin().previewRetention(table, millis, bytes));
    }

    private List<Change> read(String feed, Start from) {
        return read(ReadOptions.feed(feed).from(from).untilNow());
    }

    private Cursor firstCursorOf(String feed) {
        return read(feed, Start.earliest()).get(0).cursor();
    }

    private Offset earliestOffsetOf(String feed) {
        return world.await(cluster.operator
                .describe(feed)
                .thenCompose(found -> cluster.operator.call(new FindOffset(found.id(), 0, Goal.EARLIEST, 0))));
    }

    private List<String> filesWithClicks() {
        return cluster.nodes.stream()
                .flatMap(node -> clicks.filesOn(node.host.disk(), "").stream())
                .toList();
    }

    private long historyBytes() {
        return IntStream.range(0, 2)
                .mapToLong(shard ->
                        SimCluster.shardOn(node(0), shard).logs().history().bytesStored())
                .sum();
    }

    private List<String> subjectsOf(Ailment ailment) {
        return world.await(cluster.operator.call(new Diagnose())).findings().stream()
                .filter(finding -> finding.ailment() == ailment)
                .map(Finding::subject)
                .toList();
    }

    private Admin admin() {
        return cluster.operator.admin();
    }
}
