package braid.proxy;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Deals readers out to relays. Readers of the same streams form a party, and sit together so that the streams cross the
 * network to few relays. A party spreads to another relay once that has a table's worth less to send.
 *
 * <p>It counts the readers that it has dealt with, not those that are still there, so its owner starts anew after a lull.
 */
final class RelayBalancer {
    private static final int MAX_PARTIES = 4096;

    private final Map<Long, Set<Integer>> relaysOfParty = new HashMap<>();
    private final Map<Integer, Double> loads = new HashMap<>();

    /**
     * Returns the relay for one more reader.
     *
     * @param table how many readers a table has. Each costs a message a tick from each of its mergers.
     * @param party equal for readers of the same streams
     * @param weight how much the reader takes, on any scale that all parties share
     * @param holders relays that have the party's streams anyway
     * @param candidates relays that could fetch them; the first of equals is chosen
     */
    int seat(int table, long party, double weight, List<Integer> holders, List<Integer> candidates) {
        if (relaysOfParty.size() >= MAX_PARTIES) {
            relaysOfParty.clear();
        }
        Set<Integer> tables = relaysOfParty.computeIfAbsent(party, key -> new HashSet<>(holders));
        int relay = Collections.min(
                Stream.concat(holders.stream(), candidates.stream()).toList(),
                Comparator.comparingDouble(
                        node -> loads.getOrDefault(node, 0.0) + (tables.contains(node) ? 0 : (table - 0.5) * weight)));
        tables.add(relay);
        loads.merge(relay, weight, Double::sum);
        return relay;
    }
}
