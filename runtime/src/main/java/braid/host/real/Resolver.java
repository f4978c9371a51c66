package braid.host.real;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Looks names up for one loop, on other threads, and knows in which order their addresses are best tried. While the
 * name service is slow or down, its last answer is used.
 */
final class Resolver {
    /** Leaves most of the second for which a link waits. */
    private static final long PATIENCE_MILLIS = 200;

    private static final Executor LOOK_UPS = Executors.newCachedThreadPool(new DefaultThreadFactory("look-up", true));

    private final Executor loop;
    private final Map<Address, CompletableFuture<List<InetSocketAddress>>> pending = new HashMap<>();
    private final Map<Address, List<InetSocketAddress>> known = new HashMap<>();

    Resolver(Executor loop) {
        this.loop = loop;
    }

    /** Completes on the loop with every address of a name, the most promising first, or with {@code UNAVAILABLE}. */
    CompletableFuture<List<InetSocketAddress>> resolve(Address name) {
        if (name.isNumeric()) {
            return CompletableFuture.completedFuture(name.resolveAll());
        }
        CompletableFuture<List<InetSocketAddress>> fresh = pending.computeIfAbsent(name, this::lookUp);
        List<InetSocketAddress> last = known.get(name);
        return last == null
                ? fresh
                : fresh.exceptionally(unknown -> last)
                        .completeOnTimeout(last, PATIENCE_MILLIS, MILLISECONDS)
                        .thenApplyAsync(addresses -> addresses, loop);
    }

    /** Puts an address last, until it answers. One that accepts connections and stays silent then hides no other. */
    void onTried(Address name, InetSocketAddress address) {
        known.computeIfPresent(name, (key, order) -> sorted(order, Comparator.comparing(address::equals)));
    }

    void onAnswered(Address name, InetSocketAddress address) {
        known.computeIfPresent(name, (key, order) -> sorted(order, Comparator.comparing(any -> !any.equals(address))));
    }

    private CompletableFuture<List<InetSocketAddress>> lookUp(Address name) {
        return CompletableFuture.supplyAsync(name::resolveAll, LOOK_UPS)
                .whenCompleteAsync((found, unknown) -> pending.remove(name), loop)
                .thenApply(found -> {
                    List<InetSocketAddress> last = known.getOrDefault(name, List.of());
                    List<InetSocketAddress> order = sorted(found, Comparator.comparingInt(last::indexOf));
                    known.put(name, order);
                    return order;
                });
    }

    private static List<InetSocketAddress> sorted(
            List<InetSocketAddress> addresses, Comparator<InetSocketAddress> order) {
        List<InetSocketAddress> copy = new ArrayList<>(addresses);
        copy.sort(order);
        return copy;
    }
}
