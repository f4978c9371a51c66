package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

final class SocketsTest {
    @Test
    void aSocketsFailureIsNoBugHoweverNettyWrapsIt() {
        IOException hungUp = new FileNotFoundException("epoll_ctl_mod(..) failed: No such file or directory");

        assertThat(Sockets.isOtherSidesFault(new UncheckedIOException(hungUp))).isTrue();
        assertThat(Sockets.isOtherSidesFault(new ChannelException(hungUp))).isTrue();
        assertThat(Sockets.isOtherSidesFault(new IllegalStateException())).isFalse();
    }
}
