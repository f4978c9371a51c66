package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SocketLimitTest {
    private final SocketLimit sockets = new SocketLimit(1024);
    private final ConnectionLimit http = new ConnectionLimit(10_000, sockets);
    private final ConnectionLimit kafka = new ConnectionLimit(10_000, sockets);
    private final List<Channel> accepted = new ArrayList<>();

    @Test
    void idleStrangersLeaveFilesForTheDiskAndGiveWayToAnyPortsClient() {
        for (int i = 0; i < 2000; i++) {
            connect(http);
        }
        Channel client = connect(kafka);
        ConnectionLimit.seat(client, "connections");

        assertThat(accepted)
                .filteredOn(Channel::isOpen)
                .hasSizeBetween(600, 768)
                .contains(client);
    }

    @Test
    void onePortsClientsLeaveFilesForTheDiskAndForOtherPorts() {
        assertThatThrownBy(() -> {
                    for (int i = 0; i < 768; i++) {
                        ConnectionLimit.seat(connect(http), "connections");
                    }
                })
                .hasMessageContaining("open files");
        ConnectionLimit.seat(connect(kafka), "connections");

        accepted.forEach(Sockets::closeNow);
        ConnectionLimit.seat(connect(http), "connections");
    }

    @Test
    void socketsThatNoThreadHasComeToYetCountToo() {
        assertThat(Stream.generate(() -> new EmbeddedChannel()).limit(1000).filter(sockets::admit))
                .hasSize(768);
    }

    private Channel connect(ConnectionLimit port) {
        Channel channel = new EmbeddedChannel(DefaultChannelId.newInstance());
        if (sockets.admit(channel)) {
            accepted.add(channel);
            port.enter(channel);
        }
        return channel;
    }
}
