package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.Link;
import braid.peer.Peers;
import braid.simulation.Story;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LongPauseTest extends Story {
    /** Subscriptions keep their links like this, and would not hear that one was closed as unused. */
    @Test
    void aPauseDoesNotCountAsTimeForWhichALinkWasUnused() {
        start(3, 1, 20, 1);
        var context = node(0).node().context();
        Peers peers = new Peers(context.loop(), context.peers().links(), context.catalog(), 0);
        List<Link> kept = new ArrayList<>();
        pass(1);
        context.loop().every(5_000_000, () -> kept.add(peers.to(0)));
        pass(7);

        node(0).host.pause();
        pass(25);
        node(0).host.resume();
        pass(30);

        assertThat(kept).hasSizeGreaterThan(2).containsOnly(kept.get(0));
    }
}
