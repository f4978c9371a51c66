package braid.peer;

import braid.link.Link;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.FairShare;
import braid.protocol.Use;
import braid.protocol.Use.Resource;
import braid.protocol.Use.Tenant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What each table, token and group uses of this node, so that the heaviest can be named. Any thread may call. */
public final class Tenants {
    /** A rate is over the present period and the one before. */
    private static final long PERIOD_MICROS = 5_000_000;

    private static final int NAMED = 5;

    private record Key(Resource resource, Tenant tenant) {}

    private record Gauge(Resource resource, Supplier<Map<String, Long>> byToken) {}

    private final LongSupplier clockMicros;
    private final List<Gauge> gauges = new ArrayList<>();
    private final Map<String, FairShare> connectionsByPort = new TreeMap<>();
    private final Map<Link, String> tokens = new HashMap<>();
    private Map<Key, Use> present = new HashMap<>();
    private Map<Key, Use> previous = new HashMap<>();
    private long presentSince;
    private long previousSince;
    private int connectionsForAPort = Integer.MAX_VALUE;

    Tenants(LongSupplier clockMicros) {
        this.clockMicros = clockMicros;
        this.presentSince = clockMicros.getAsLong();
        this.previousSince = presentSince;
    }

    /** Adds to a rate. A tenant without a name, as a token is in a cluster without them, is not counted. */
    public synchronized void count(Resource resource, Tenant tenant, long amount, boolean heldBack) {
        if (!tenant.name().isEmpty() && (amount > 0 || heldBack)) {
            turnPeriod();
            present.merge(new Key(resource, tenant), new Use(resource, tenant, amount, heldBack), Use::plus);
        }
    }

    /** Adds something that tokens hold, and that is looked at only when someone asks. */
    public synchronized void watch(Resource resource, Supplier<Map<String, Long>> byToken) {
        gauges.add(new Gauge(resource, byToken));
    }

    /** Says how many connections each port takes. To be called before the first comes. */
    public synchronized void limitConnections(int forAPort) {
        connectionsForAPort = forAPort;
    }

    /**
     * Counts a token's connection to a port, or throws {@code OVERLOADED} if the token has had its share.
     *
     * @return what to run, once, when the connection has closed
     */
    public synchronized Runnable connect(String port, String token) {
        FairShare connections = connectionsByPort.computeIfAbsent(port, key -> {
            FairShare added = new FairShare(connectionsForAPort);
            watch(Resource.CONNECTIONS, added::holdings);
            return added;
        });
        return take(connections, Resource.CONNECTIONS, token, port + " connections");
    }

    /** Like {@link #connect}, for any limit. {@code what} names its units. */
    public Runnable take(FairShare limit, Resource resource, String token, String what) {
        if (limit.tryTake(token)) {
            return () -> limit.add(token, -1);
        }
        count(resource, Tenant.token(token), 0, true);
        String reached = token.equals(FairShare.EVERYONE)
                ? "This node has its limit of %d %s.".formatted(limit.capacity(), what)
                : "Token '%s' has %d %s, its share of this node's limit of %d."
                        .formatted(token, limit.heldBy(token), what, limit.capacity());
        throw new BraidException(ErrorCode.OVERLOADED, reached + " Close some, or use another node.", 1000);
    }

    /** Notes whose a client's link is, for as long as it is open. */
    public synchronized void identify(Link link, String token) {
        tokens.put(link, token);
        link.onClosed(reason -> forget(link));
    }

    public synchronized String tokenOf(Link link) {
        return tokens.getOrDefault(link, FairShare.EVERYONE);
    }

    public List<Use> heaviest() {
        List<Use> uses = new ArrayList<>();
        List<Gauge> held;
        synchronized (this) {
            turnPeriod();
            double seconds = Math.max(1, (clockMicros.getAsLong() - previousSince) / 1e6);
            for (Map<Key, Use> period : List.of(previous, present)) {
                period.values()
                        .forEach(use -> uses.add(new Use(
                                use.resource(), use.tenant(), Math.round(use.amount() / seconds), use.heldBack())));
            }
            held = List.copyOf(gauges);
        }
        for (Gauge gauge : held) {
            gauge.byToken.get().forEach((token, amount) -> {
                if (!token.equals(FairShare.EVERYONE)) {
                    uses.add(new Use(gauge.resource, Tenant.token(token), amount, false));
                }
            });
        }
        return Use.heaviest(uses, NAMED);
    }

    private synchronized void forget(Link link) {
        tokens.remove(link);
    }

    private void turnPeriod() {
        long now = clockMicros.getAsLong();
        if (now - presentSince >= PERIOD_MICROS) {
            boolean follows = now - presentSince < 2 * PERIOD_MICROS;
            previous = follows ? present : new HashMap<>();
            previousSince = follows ? presentSince : now;
            present = new HashMap<>();
            presentSince = now;
        }
    }
}
