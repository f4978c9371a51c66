package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.ReadProtocol.Deliver;
import braid.protocol.ReadProtocol.Shortcut;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.testing.SimNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Readers leave out their relay while the nodes that merge their streams have few readers. */
public class ShortcutsTest extends Story {
    private List<String> keys;

    @BeforeEach
    void startThreeReplicaSets() {
        start(9, 3, 30, 3);
        keys = IntStream.range(0, 3).mapToObj(this::keyOfStream).toList();
    }

    @Test
    void aLoneTeamReadsAtTheMergersUntilACrowdComesAndAgainOnceItHasGone() {
        SimReader team = team().open();
        Set<String> relay = nodesThatServe(team);
        assertThat(relay).hasSize(1).doesNotContainAnyElementsOf(leaders());
        writeFor(12);
        assertThat(nodesThatServe(team)).isEqualTo(leaders());

        List<SimReader> crowd =
                Stream.generate(() -> team().fromLatest().open()).limit(45).toList();
        writeFor(12);
        assertThat(nodesThatServe(team)).isEqualTo(relay);

        crowd.forEach(SimReader::close);
        writeFor(12);
        assertThat(nodesThatServe(team)).isEqualTo(leaders());
        awaitCaughtUp(team);
    }

    @Test
    void aReaderThatNamesItsNodeStaysThere() {
        SimReader team = team().via(followerOf(0)).open();
        writeFor(12);

        assertThat(nodesThatServe(team)).containsExactly(followerOf(0).name());
    }

    @Test
    void aReaderThatCannotReachAMergerKeepsItsRelay() {
        SimReader team = team().open();
        Set<String> relay = nodesThatServe(team);
        leaders().forEach(leader -> network.cut(team.host.name(), leader));

        for (int second = 0; second < 15; second++) {
            Write write = save(keys.get(second % 3));
            world.runUntil(() -> team.changes.contains(write), Duration.ofMillis(20));
            pass(1);
        }
        assertThat(nodesThatServe(team)).isEqualTo(relay);
    }

    @Test
    void aReaderAtASilentMergerWaitsForItOnlyOnce() {
        SimReader team = team().open();
        writeFor(20);
        assertThat(nodesThatServe(team)).isEqualTo(leaders());
        network.isolate(leaderOf(1).name());

        Write late = writer.write(orders, keys.get(1), "value");
        assertThat(await(() -> team.changes.contains(late))).isLessThan(Duration.ofMillis(1_300));
    }

    @Test
    void aCrowdIsNotInvitedByTheFirstChangeOfAQuietStream() {
        Set<String> told = watchShortcuts();
        SimReader[] crowd = Stream.generate(() -> team().open()).limit(45).toArray(SimReader[]::new);
        pass(3);
        save(keys.get(0));
        awaitCaughtUp(crowd);

        assertThat(told).isEmpty();
    }

    @Test
    void anIdleStreamIsOfferedNoShortcut() {
        Set<String> told = watchShortcuts();
        SimReader team = team().open();
        pass(12);
        assertThat(told).isEmpty();

        writeFor(1);
        assertThat(told).contains(team.host.name());
    }

    @Test
    void aReaderLeavesASlowMerger() {
        SimReader team = team().open();
        startLoad(i -> keys.get(i % 3));
        pass(15);
        String slow = leaderOf(1).name();
        assertThat(nodesThatServe(team)).contains(slow);

        network.delay(slow, Duration.ofMillis(50));
        pass(4);

        assertThat(nodesThatServe(team)).doesNotContain(slow);
        stopLoad();
    }

    /** For a story about relays, which would otherwise need a crowd of readers. */
    public static void keepReadersAtTheirRelays(SimNetwork network) {
        network.intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof Shortcut)) {
                forward.accept(envelope, 0);
            }
        });
    }

    private Set<String> watchShortcuts() {
        Set<String> told = new TreeSet<>();
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof Shortcut) {
                told.add(to);
            }
            forward.accept(envelope, 0);
        });
        return told;
    }

    private Set<String> leaders() {
        return new TreeSet<>(
                IntStream.range(0, 3).mapToObj(shard -> leaderOf(shard).name()).toList());
    }

    private Set<String> nodesThatServe(SimReader reader) {
        Set<String> nodes = new TreeSet<>();
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof Deliver && to.equals(reader.host.name())) {
                nodes.add(from);
            }
            forward.accept(envelope, 0);
        });
        writeFor(1);
        network.intercept(null);
        return nodes;
    }

    private void writeFor(int seconds) {
        for (int round = 0; round < 4 * seconds; round++) {
            keys.forEach(key -> writer.write(orders, key, "value"));
            world.runFor(250_000);
        }
    }
}
