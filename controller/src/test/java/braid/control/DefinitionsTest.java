package braid.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Kind;
import braid.client.Admin;
import braid.link.Futures;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.protocol.AdminProtocol.CreateTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DefinitionsTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final Admin admin = cluster.admin;

    @Test
    void tableIsAFeedWithAThirdAsManyStreamsAsShardsButNoMoreThanPartitions() {
        assertThat(cluster.await(admin.createTable("orders", 100)).streams()).isEqualTo(4);
        assertThat(cluster.await(admin.createTable("tiny", 2)).streams()).isEqualTo(2);
        assertThat(cluster.await(admin.list())).hasSize(2).allMatch(Feed::isTable);
    }

    @Test
    void tableOfAMillionPartitionsIsOneSmallRecord() {
        long before = cluster.copy(0).bytes();
        cluster.await(admin.createTable("orders", 1_000_000));

        assertThat(cluster.copy(0).bytes() - before).isLessThan(200);
    }

    @Test
    void oneLargeFeedCannotTakeTheCatalogBeyondItsLimit() {
        cluster.await(admin.createTable("stock", 100, "/", 0));
        List<String> prefixes = IntStream.range(0, 180)
                .mapToObj(i -> i + "/" + "x".repeat(16_000))
                .toList();
        for (int i = 0; i < 4; i++) {
            cluster.await(admin.createFeed("feed" + i, List.of("stock"), prefixes, 1));
        }

        assertRefused(admin.createFeed("last", List.of("stock"), prefixes, 1), ErrorCode.TOO_LARGE, "12 MiB");
        cluster.await(admin.createTable("small", 1));

        cluster.kill(2);
        cluster.wipe(2);
        cluster.start(2);
        cluster.awaitReady();
        assertThat(cluster.copy(2).feeds()).hasSize(6);
    }

    @Test
    void theMostTablesFitInTheCatalog() {
        long before = Definitions.storedBytes(cluster.copy(0));
        for (int i = 0; i < 100; i++) {
            cluster.await(admin.createTable("customer_%05d".formatted(i), 1024));
        }
        cluster.runFor(100);

        long longerIds = 12;
        long each = (Definitions.storedBytes(cluster.copy(0)) - before) / 100 + longerIds;
        assertThat(each * Limits.TABLES).isLessThan(Definitions.MAX_CATALOG_BYTES);
    }

    @Test
    void prefixFeedOverAPinnedTableIsRefusedForItsTrueReason() {
        cluster.await(admin.createPinnedTable("events", 4));

        assertThat(cluster.refusal(admin.createFeed("seven", List.of("events"), List.of("wh7/"), 0)))
                .hasMessageContaining("partitioned by its producers");
    }

    @Test
    void feedMadeLaterReadsTheHistoryOfItsTablesOrPrefixes() {
        cluster.await(admin.createTable("orders", 100, "/", 0));
        cluster.await(admin.createTable("stock", 50, "/", 0));
        List<String> seven = new ArrayList<>(cluster.write("orders", "wh7/o", 10));
        seven.addAll(cluster.write("stock", "wh7/s", 10));
        cluster.write("stock", "wh8/", 10);

        cluster.await(admin.createFeed("all", List.of("orders", "stock"), 5));
        cluster.await(admin.createFeed("seven", List.of("orders", "stock"), List.of("wh7/"), 0));

        assertThat(cluster.readAll("all")).hasSize(30);
        assertThat(cluster.readAll("seven")).containsExactlyInAnyOrderElementsOf(seven);
    }

    @Test
    void repeatedRequestGetsTheFirstAnswerAndAnotherIsRefused() {
        Feed first = cluster.await(cluster.client.call(new CreateTable(7, "orders", 10, "", 0)))
                .feed();
        Feed again = cluster.await(cluster.client.call(new CreateTable(7, "orders", 10, "", 0)))
                .feed();

        assertThat(again.identity()).isEqualTo(first.identity());
        assertRefused(admin.createTable("orders", 10), ErrorCode.ALREADY_EXISTS, "already a table");
        assertRefused(admin.createFeed("orders", List.of("orders"), 1), ErrorCode.ALREADY_EXISTS, "share their names");
    }

    @Test
    void droppedFeedGivesUpItsNameButNotItsId() {
        cluster.await(admin.createTable("orders", 10));
        Feed first = cluster.await(admin.createFeed("changes", List.of("orders"), 2));
        cluster.kill(2);
        cluster.await(admin.dropFeed("changes"));
        assertRefused(cluster.client.describe("changes"), ErrorCode.NOT_FOUND, "changes");
        Feed second = cluster.await(admin.createFeed("changes", List.of("orders"), 2));

        assertThat(second.id()).isGreaterThan(first.id());
        cluster.start(2); // It hears of the drop and the new feed in one delta.
        cluster.awaitReady();
        assertThat(requireNonNull(cluster.copy(2).feed("changes")).id()).isEqualTo(second.id());
        assertThat(cluster.copy(2).feed(first.id())).isNull();
    }

    @Test
    void tablesAskedForTogetherThroughALeaderChangeGetDistinctIds() {
        List<CompletableFuture<Feed>> tables = IntStream.range(0, 40)
                .mapToObj(i -> admin.createTable("t" + i, 10))
                .toList();
        cluster.world.runUntil(() -> cluster.copy(0).feeds().size() >= 10);
        cluster.kill(0);

        assertThat(cluster.await(Futures.all(tables)))
                .extracting(Feed::id)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.rangeClosed(1, 40).boxed().toList());
    }

    @Test
    void badDefinitionsNameTheirCauseAndLeaveNothing() {
        cluster.await(admin.createTable("plain", 10));
        cluster.await(admin.createTable("stock", 10, "/", 0));
        cluster.await(admin.createFeed("view", List.of("plain"), 1));

        for (String name : List.of("", "two words", "-x", "é", "x".repeat(250))) {
            assertInvalid(admin.createTable(name, 10), "A name has");
        }
        assertInvalid(admin.createTable("t", 0), "1 to 8388608 partitions");
        assertInvalid(admin.createTable("t", 10, "", -1), "1 to 4096 streams");
        assertInvalid(admin.createTable("t", 10, "x".repeat(17), 1), "delimiter");
        assertRefused(admin.createTable("t", 6_000_000), ErrorCode.TOO_LARGE, "12 shards hold");
        assertInvalid(admin.createFeed("f", List.of(), 1), "1 to 1024 tables");
        assertInvalid(admin.createFeed("f", List.of("plain", "plain"), 1), "named twice");
        assertInvalid(admin.createFeed("f", List.of("view"), 1), "is a feed");
        assertRefused(admin.createFeed("f", List.of("nothing"), 1), ErrorCode.NOT_FOUND, "no table named 'nothing'");
        assertInvalid(admin.createFeed("f", List.of("plain"), List.of("wh7/"), 1), "--partition-by");
        assertInvalid(admin.createFeed("f", List.of("stock"), List.of("wh7"), 1), "as in 'wh7/'");
        assertInvalid(admin.dropFeed("plain"), "is a table");

        assertThat(cluster.await(admin.list())).extracting(Feed::name).containsExactly("plain", "stock", "view");
    }

    @Test
    void anotherKindOfRecordNeedsOnlyADeclaration() {
        record Note(String text) {}
        Kind<Note> notes = new Kind<>("note/", Note.class);
        Editor editor = cluster.node(0).control().editor();

        cluster.await(editor.edit(draft -> List.of("a", "b").forEach(name -> draft.put(notes, name, new Note(name)))));
        cluster.await(editor.edit(draft -> draft.remove(notes, "a")));
        cluster.await(cluster.copy(2).refresh());

        assertThat(cluster.copy(2).all(notes, "")).containsExactly(new Note("b"));
    }

    private void assertInvalid(CompletableFuture<?> call, String words) {
        assertRefused(call, ErrorCode.INVALID_ARGUMENT, words);
    }

    private void assertRefused(CompletableFuture<?> call, ErrorCode code, String words) {
        BraidException refusal = cluster.refusal(call);
        assertThat(refusal).hasMessageContaining(words);
        assertThat(refusal.code()).isEqualTo(code);
    }
}
