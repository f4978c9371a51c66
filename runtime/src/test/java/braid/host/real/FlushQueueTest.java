package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FlushQueueTest {
    private static final long WRITE_NANOS = 25_000;

    private final StringBuilder written = new StringBuilder();
    private long nanos;
    private final FlushQueue queue = new FlushQueue(() -> nanos);

    @Test
    void aNodeWaitsForOneSliceOfClientsAndEachClientIsWrittenOnceInOrder() {
        add("abcdefghij");
        assertThat(queue.flushSlice()).isTrue();
        add("N");
        assertThat(queue.flushSlice()).isTrue();
        assertThat(queue.flushSlice()).isFalse();

        assertThat(written).hasToString("abcdNefghij");
    }

    @Test
    void otherWorkCannotStarveClientsThatWait() {
        add("c".repeat(1_000));
        nanos += 1_000_000_000;
        queue.flushSlice();
        assertThat(written).hasSize(4);

        nanos += 200 * WRITE_NANOS;
        queue.flushSlice();
        assertThat(written).hasSize(404);
    }

    /** A capital letter stands for a node. */
    private void add(String names) {
        for (int i = 0; i < names.length(); i++) {
            char name = names.charAt(i);
            queue.add(new FlushQueue.Socket() {
                @Override
                public boolean leadsToNode() {
                    return Character.isUpperCase(name);
                }

                @Override
                public void flush() {
                    written.append(name);
                    nanos += WRITE_NANOS;
                }
            });
        }
    }
}
