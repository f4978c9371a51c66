package braid.kafka;

import braid.host.Loop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The joins that were refused to tell groups of a restore or a forced recovery. A refusal may be lost on its way, so a group
 * counts as told only on a sign that one has arrived: the client goes on over the same connection, or hangs up at once.
 * Without a sign, its host is refused for so long that even kafka-go, which reports only the third failure in a row, has done so.
 * Whatever this frontend forgets is only told again.
 */
final class LossNotices {
    /** Clients wait longer than this for a join before they hang up. */
    private static final long PROMPT_MICROS = 3_000_000;

    private static final int ENOUGH_REFUSALS = 3;

    /** kafka-go waits five seconds between joins, and several of its readers may share a host. */
    private static final long ENOUGH_MICROS = 14_000_000;

    private static final int MAX_REMEMBERED = 16_384;

    /** {@code checksum} is the news of a group's ticket. */
    record News(String owner, String group, int checksum) {}

    /** A notice that was sent over a connection. */
    record Sent(News notice, long atMicros) {}

    private record Addressee(News notice, String host) {}

    private record Tally(int count, long firstMicros, long lastMicros) {}

    private final Loop loop;
    private final Map<Addressee, Tally> refusals = new HashMap<>();
    private final Set<News> arrivals = new HashSet<>();

    LossNotices(Loop loop) {
        this.loop = loop;
    }

    boolean hasArrived(News notice, KafkaConnection connection) {
        Sent sent = connection.lossNotice;
        Tally past = refusals.get(new Addressee(notice, connection.host()));
        return arrivals.contains(notice)
                || (sent != null && sent.notice.equals(notice))
                || (past != null
                        && past.count >= ENOUGH_REFUSALS
                        && past.lastMicros - past.firstMicros >= ENOUGH_MICROS);
    }

    void onRefused(News notice, KafkaConnection connection, boolean hidesErrors) {
        Addressee addressee = new Addressee(notice, connection.host());
        long now = loop.nowMicros();
        Tally past = refusals.getOrDefault(addressee, new Tally(0, now, now));
        if (refusals.size() >= MAX_REMEMBERED) {
            refusals.clear();
            arrivals.clear();
        }
        refusals.put(addressee, new Tally(past.count + 1, past.firstMicros, now));
        connection.lossNotice = hidesErrors ? null : new Sent(notice, now);
    }

    void onClientHungUp(Sent sent) {
        if (loop.nowMicros() - sent.atMicros < PROMPT_MICROS) {
            arrivals.add(sent.notice);
        }
    }
}
