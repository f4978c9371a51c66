package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.protocol.ReadProtocol.Deliver;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.wire.Codec;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepackingTest extends Story {
    /** The pages add up to several windows of credit. */
    @ParameterizedTest
    @CsvSource({"2,ZSTD", "12,LZ4"})
    void manyReadersOfABusyShardGetWhatIsQuickToExpand(int teams, Codec expected) {
        start(new Plan(1, 1, Policy.DEFAULT, tuning(1 << 20, 4, 64 << 10, 16 << 20)), 20, 1);
        SimReader[] readers = Stream.generate(this::team).limit(teams).toArray(SimReader[]::new);
        Stream.of(readers).forEach(SimReader::open);
        pass(1);
        Set<Codec> seen = EnumSet.noneOf(Codec.class);
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof Deliver deliver) {
                deliver.pages().stream()
                        .flatMap(page -> page.pieces().stream())
                        .forEach(piece -> seen.add(Codec.of(piece.packing() - 1)));
            }
            forward.accept(envelope, 0);
        });

        for (int i = 0; i < 60; i++) {
            writer.write(orders, "key" + i, world.noise(30_000).repeat(2) + "x".repeat(30_000));
            world.runUntil(writer::isDone);
        }

        awaitCaughtUp(readers);
        assertThat(seen).containsExactly(expected);
    }
}
