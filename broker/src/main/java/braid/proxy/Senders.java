package braid.proxy;

import static braid.protocol.WriteProtocol.WRITERS_LEVEL;

import braid.link.Link;
import braid.link.Pacer;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.NewLeader;
import braid.protocol.WriteProtocol.Written;
import braid.wire.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;

/** The writers and nodes that send to this node, and the way back to them: one message each a tick. */
final class Senders {
    private static final long FORGET_SESSIONS_MICROS = 30_000_000;

    /**
     * Answers leave in mid-tick, or for writers as late as this before their next batches. Any later, and those would wait for the threads
     * that write and read the answers.
     */
    private static final long TO_WRITERS_AHEAD_MICROS = 2_000;

    private final NodeContext context;
    private final Pacer pacer;
    private final LeaderNews news;
    private final Map<Link, Sender> byLink = new LinkedHashMap<>();
    private Long2ObjectHashMap<Session> bySession = new Long2ObjectHashMap<>();
    private Long2ObjectHashMap<Session> byOlderSession = new Long2ObjectHashMap<>();
    private List<Sender> owed = new ArrayList<>();
    private boolean isHurried;

    private static final class Sender {
        final Link link;
        /** The highest level at which it has sent. */
        int level;

        long newsTold;
        List<Ack> answers = new ArrayList<>();

        Sender(Link link) {
            this.link = link;
        }
    }

    private static final class Session {
        Sender sender;
        long highestNumber = Long.MIN_VALUE;

        Session(Sender sender) {
            this.sender = sender;
        }
    }

    /** The batches of a message that this node has not seen before. Only they are load: more proxies would not make the others fewer. */
    record FirstCopies(int batches, long bytes) {}

    Senders(NodeContext context) {
        this.context = context;
        this.news = new LeaderNews(context.loop());
        this.pacer = new Pacer(context.loop(), context.beat()::micros, this::flush);
        context.loop().every(FORGET_SESSIONS_MICROS, () -> {
            byOlderSession = bySession;
            bySession = new Long2ObjectHashMap<>();
        });
    }

    /** Notes that the answers on these batches' sessions go to this link from now on. */
    FirstCopies heard(Link link, int level, List<Batch> batches) {
        Sender sender = byLink.computeIfAbsent(link, this::follow);
        sender.level = Math.max(sender.level, level);
        int firstCopies = 0;
        long bytes = 0;
        for (Batch batch : batches) {
            long key = key(batch.session(), batch.shard());
            Session session = bySession.get(key);
            if (session == null) {
                session = Objects.requireNonNullElseGet(byOlderSession.get(key), () -> new Session(sender));
                bySession.put(key, session);
            }
            if (session.sender != sender) { // Storing what is there already would make work for the collector.
                session.sender = sender;
            }
            if (batch.number() > session.highestNumber) {
                session.highestNumber = batch.number();
                firstCopies++;
                bytes += batch.changes().length();
            }
        }
        long tick = context.tickMicros();
        long ahead = level == WRITERS_LEVEL ? Math.min(tick / 2, TO_WRITERS_AHEAD_MICROS) : tick / 2;
        pacer.setTick(Math.max(1, context.rounds().paceMicros() / tick) * tick, -ahead);
        return new FirstCopies(firstCopies, bytes);
    }

    void passOn(NewLeader leader) {
        news.onTime(leader.shard(), leader.time(), true);
    }

    void answer(Ack ack) {
        if (ack.time() != null) {
            news.onTime(ack.shard(), ack.time(), false);
        }
        long key = key(ack.session(), ack.shard());
        Session session = bySession.get(key);
        session = session != null ? session : byOlderSession.get(key);
        if (session == null) {
            return;
        }
        Sender sender = session.sender;
        if (sender.answers.isEmpty()) {
            owed.add(sender);
            pacer.request();
        }
        sender.answers.add(ack);
        if (ack.isRefusedWith(ErrorCode.TIMED_OUT) && !isHurried) {
            // A new leader says this to each session's first batch, which can be sent again at once.
            isHurried = true;
            context.loop().execute(this::flush);
        }
    }

    /** Tells those who send at this level or a higher one. */
    void tell(int lowest, Message message) {
        byLink.values().stream().filter(sender -> sender.level >= lowest).forEach(sender -> sender.link.send(message));
    }

    private Sender follow(Link link) {
        link.onClosed(reason -> byLink.remove(link));
        return new Sender(link);
    }

    private void flush() {
        isHurried = false;
        List<Sender> due = owed;
        owed = new ArrayList<>(due.size());
        for (Sender sender : due) {
            List<Ack> answers = sender.answers;
            sender.answers = new ArrayList<>(answers.size());
            if (sender.link.isWritable()) { // One that does not read its answers will send again, and be answered then.
                sender.link.send(new Written(answers, (int) context.tickMicros(), takeNewsFor(sender)));
            }
        }
    }

    private List<NewLeader> takeNewsFor(Sender sender) {
        List<NewLeader> untold = news.since(sender.newsTold, sender.level == WRITERS_LEVEL);
        sender.newsTold = news.count();
        boolean isUnderstood = !untold.isEmpty()
                && context.peers().links().hello().clusterVersion() >= 9
                && Objects.requireNonNull(sender.link.remote()).version() >= 9;
        return isUnderstood ? untold : List.of();
    }

    private static long key(long session, int shard) {
        return session + shard * 0x9E37_79B9_7F4A_7C15L;
    }
}
