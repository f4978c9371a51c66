package braid.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Admin;
import braid.client.Batch;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.model.Limits;
import braid.model.TableRetention;
import braid.protocol.ErasureProtocol.ErasureState;
import braid.protocol.ErasureProtocol.ErasureStatus;
import braid.simulation.HandProducer;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.StoredText;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure finishes, and truly, whatever else is done to its table and its cluster meanwhile. */
class ErasingAmidChangesTest extends Story {
    private static final String TABLE = "people";
    private static final String SECRET = "Qz7#kW2$pL9!";

    private Bytes erased = Bytes.utf8("ada");

    @Test
    void aNewReaderGetsNoValueFromThePagesThatWaitForASlowOne() {
        startWith(3, TableRetention.DEFAULT);
        Reader quick = open(through(Start.earliest()));
        open(through(Start.earliest()).bufferBytes(4_096));
        writeHistory();
        List<Change> all = changesOf(quick);
        ReadOptions lastTwo = through(Start.after(all.get(all.size() - 3).cursor()));
        assertThat(changesOf(open(lastTwo))).extracting(Change::isDelete).containsExactly(false, false);

        erase(TABLE);
        pass(1);
        assertThat(changesOf(open(lastTwo))).extracting(Change::isDelete).containsExactly(true, false);
        awaitErased();
        assertThat(changesOf(open(lastTwo))).extracting(Change::isDelete).containsExactly(true, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theTableMayBeginOrCeaseToKeepItsLatestValues(boolean ceases) {
        startWith(3, TableRetention.DEFAULT);
        writeHistory();
        world.await(admin().keepLatest(TABLE));
        if (ceases) {
            read(through(Start.snapshot()).untilNow());
        }
        erase(TABLE);
        if (ceases) {
            world.await(admin().discardLatest(TABLE));
        }
        awaitNoValues();
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 22, 90})
    void aValueGoesThatOutlivesItsTablesRetention(int seconds) {
        startWith(3, TableRetention.of(Duration.ofSeconds(20)));
        world.await(admin().keepLatest(TABLE));
        writeHistory();
        pass(seconds);
        erase(TABLE);
        awaitNoValues();

        pass(90);
        assertThat(read(through(Start.snapshot()).untilNow()))
                .extracting(Change::keyText)
                .containsExactly("bob");
    }

    @Test
    void theErasureOfATableThatIsDroppedHoldsUpNoOther() {
        startWith(3, TableRetention.DEFAULT);
        world.await(admin().keepingLatest().createTable("drafts", 4));
        world.await(cluster.operator.writer().put("drafts", "ada", "draft"));
        read(ReadOptions.feed("drafts").wholeFeed().from(Start.snapshot()).untilNow());
        writeHistory();
        erase("drafts");
        erase(TABLE);
        world.await(admin().dropTable(world.await(admin().previewDropTable("drafts"))));

        awaitNoValues();
        await(() -> node(0).counter("erasure_unfinished_seconds") == 0);
    }

    @Test
    void aDrainedNodeLosesTheValuesOfItsFormerReplicas() {
        startWith(4, TableRetention.DEFAULT);
        world.await(admin().keepLatest(TABLE));
        writeHistory();
        world.await(admin().drain(1));
        erase(TABLE);
        awaitNoValues();
    }

    @Test
    void aSingleNodeLosesWhatAKafkaProducerSent() {
        startWith(1, TableRetention.DEFAULT);
        produce("ada");
        erase(TABLE);
        awaitNoValues();
    }

    @Test
    void aKeyThatOnlyKafkaAllowsCanBeErased() {
        startWith(3, TableRetention.DEFAULT);
        world.await(admin().keepLatest(TABLE));
        String key = world.noise(5 * Limits.KEY_BYTES);
        produce(key);
        assertThat(read(through(Start.snapshot()).untilNow())).hasSize(2);
        erased = Bytes.utf8(key);
        erase(TABLE);
        awaitNoValues();
    }

    private void startWith(int nodes, TableRetention retention) {
        start(new Plan(nodes, 2, Policy.DEFAULT, SMALL), 20, 1);
        world.await(admin().keeping(retention).createTable(TABLE, 4));
    }

    private void writeHistory() {
        for (int i = 0; i < 30; i++) {
            put("ada", SECRET + "-".repeat(500));
            put("bob", "-".repeat(500));
        }
    }

    private void put(String key, String value) {
        world.await(cluster.operator.writer().put(TABLE, key, value));
    }

    private void produce(String key) {
        HandProducer producer = new HandProducer(cluster, "", 0);
        var batch = producer.numbered(0, 0, HandProducer.record(1, key, SECRET), HandProducer.record(1, "bob", "b"));
        assertThat(world.await(producer.send(HandProducer.to(TABLE, 0, batch))).errorCode())
                .isZero();
    }

    private Reader open(ReadOptions options) {
        return world.await(cluster.operator.openReader(options));
    }

    private List<Change> changesOf(Reader reader) {
        pass(1);
        List<Change> got = new ArrayList<>();
        for (Batch batch; (batch = reader.poll()) != null; ) {
            batch.forEach(got::add);
        }
        return got;
    }

    private void erase(String table) {
        world.await(admin().erase(table, erased));
    }

    private void awaitNoValues() {
        assertThat(filesWithTheSecret()).isNotEmpty();
        assertThat(awaitErased()).isLessThan(Duration.ofMinutes(1));
        assertThat(filesWithTheSecret()).isEmpty();
    }

    private Duration awaitErased() {
        return cluster.await("the erasure", () -> status().state() == ErasureState.ERASED, () -> status().toString());
    }

    private ErasureStatus status() {
        return world.await(admin().erasureOf(TABLE, erased));
    }

    private List<String> filesWithTheSecret() {
        return cluster.nodes.stream()
                .flatMap(node -> StoredText.on(node.host.disk()).entrySet().stream()
                        .filter(file -> file.getValue().contains(SECRET))
                        .map(file -> node.name() + "/" + file.getKey()))
                .toList();
    }

    private Admin admin() {
        return cluster.operator.admin().unaligned();
    }

    private static ReadOptions through(Start start) {
        return ReadOptions.feed(TABLE).wholeFeed().via(SimNode.addressOf(0)).from(start);
    }
}
