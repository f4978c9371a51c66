package braid.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.link.Futures;
import braid.simulation.Story;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CrowdedNameTest extends Story {
    private static final int PROGRAMS = 20;

    private final List<Long> epochs = new ArrayList<>();

    @Test
    void programsThatKeepOpeningOneNameAllGetTheirTurnThoughTheirClaimsOvertakeEachOther() {
        start(3, 12, 20, 1);
        world.await(cluster.operator.openNamedWriter("copier"));
        network.intercept((from, to, envelope, wire) -> {
            boolean isClaim =
                    envelope.message().getClass().getSimpleName().equals("ClaimName"); // The class is not public.
            wire.accept(envelope, isClaim ? world.random().nextLong(500_000) : 0);
        });

        for (int program = 0; program < PROGRAMS; program++) {
            SimHost host = cluster.newHost("program");
            keepOpening(host, cluster.client(host));
        }
        await(() -> epochs.size() == PROGRAMS);

        assertThat(epochs).doesNotHaveDuplicates();
    }

    private void keepOpening(SimHost host, BraidClient client) {
        Futures.whenDone(
                host.loop(), client.openNamedWriter("copier"), opened -> epochs.add(opened.epoch()), refusal -> {
                    assertThat(refusal.isRetryable()).isTrue();
                    keepOpening(host, client);
                });
    }
}
