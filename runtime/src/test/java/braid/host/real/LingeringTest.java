package braid.host.real;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Connections that stay open after their clients have left. */
class LingeringTest {
    @Test
    void theyFreeTheirPlacesAndKeepOutNewClientsOnlyOnceTheyAreAsMany() {
        ConnectionLimit places = new ConnectionLimit(2, SocketLimit.unlimited());
        List<EmbeddedChannel> channels =
                Stream.generate(() -> new EmbeddedChannel()).limit(4).toList();
        channels.forEach(places::enter);
        ConnectionLimit.seat(channels.get(0), "connections");
        ConnectionLimit.linger(channels.get(0));
        ConnectionLimit.seat(channels.get(1), "connections");
        ConnectionLimit.seat(channels.get(2), "connections");
        ConnectionLimit.linger(channels.get(1));

        assertThatThrownBy(() -> ConnectionLimit.seat(channels.get(3), "connections"))
                .hasMessageContaining("limit of 2");

        var unused = channels.get(0).close();
        assertThatCode(() -> ConnectionLimit.seat(channels.get(3), "connections"))
                .doesNotThrowAnyException();
    }
}
