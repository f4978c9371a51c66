package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Connections that stay open after their clients have left. */
class LingeringTest {
    @Test
    void theyGetHalfThePlacesAndGiveThemBack() {
        Places places = new Places(4);
        List<EmbeddedChannel> channels =
                Stream.generate(() -> new EmbeddedChannel()).limit(3).toList();
        channels.forEach(places::enter);

        assertThat(channels.stream().map(Places::mayLinger)).containsExactly(true, true, false);
        assertThat(Places.mayLinger(channels.get(0))).isTrue();

        var unused = channels.get(0).close();
        assertThat(Places.mayLinger(channels.get(2))).isTrue();
    }
}
