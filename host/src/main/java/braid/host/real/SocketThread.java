package braid.host.real;

import java.util.ArrayList;
import java.util.List;

/**
 * Another thread that does the socket calls and the encoding for some of a loop's connections. Copying pages into
 * sockets is most of what a busy node does, and needs none of its state. Work crosses in batches, once a turn.
 */
final class SocketThread {
    final NettyLoop loop;
    final Mailbox there;
    final Mailbox back;

    SocketThread(NettyLoop owner, NetworkOptions options) {
        loop = new NettyLoop("sockets", options, owner::fail);
        there = new Mailbox(owner, loop);
        back = new Mailbox(loop, owner);
    }

    /** Tasks that one loop has for another, in order. */
    static final class Mailbox {
        private final NettyLoop from;
        private final NettyLoop to;
        private List<Runnable> tasks = new ArrayList<>();
        private long handOvers;

        private Mailbox(NettyLoop from, NettyLoop to) {
            this.from = from;
            this.to = to;
        }

        void post(Runnable task) {
            if (tasks.isEmpty()) {
                from.execute(this::handOver);
            }
            tasks.add(task);
        }

        /** Returns a number that changes when the tasks posted so far are no longer this side's to touch. */
        long handOvers() {
            return handOvers;
        }

        void handOver() {
            List<Runnable> batch = tasks;
            if (!batch.isEmpty()) {
                tasks = new ArrayList<>();
                handOvers++;
                to.execute(() -> batch.forEach(to::run));
            }
        }
    }
}
