package braid.raft.model;

import java.util.Arrays;

/** All replicas of a shard, and what has happened that none of them may know. A step changes a {@link #copy}. */
final class State {
    /** By term, all that its leader has appended, saved or not. Any part of it may still be under way to anyone. */
    Log[] appended;

    Log committed;

    /** A byte for each term: how far its leader has saved its log, and may have told its followers so. */
    private long leadersSaved;

    /** A byte for each term: that leader. */
    private long leaders;

    /** The nodes that have lost data, and have not been trusted since. */
    int damaged;

    int entries;
    int restarts;
    int stalls;
    /** The promise that this state breaks, or null. */
    String broken;

    private final Node[] nodes;

    State(Node[] nodes, Log[] appended, Log committed) {
        this.nodes = nodes;
        this.appended = appended;
        this.committed = committed;
    }

    int size() {
        return nodes.length;
    }

    int everyone() {
        return Config.only(nodes.length) - 1;
    }

    /** Returns a node to look at, which other states share. */
    Node node(int node) {
        return nodes[node];
    }

    /** Returns a node to change. */
    Node edit(int node) {
        nodes[node] = nodes[node].clone();
        return nodes[node];
    }

    void replace(int node, Node next) {
        nodes[node] = next;
    }

    Log appendedIn(int term) {
        return term < appended.length ? appended[term] : null;
    }

    void append(Log log) {
        appended = Arrays.copyOf(appended, Math.max(appended.length, log.term + 1));
        appended[log.term] = log;
        entries++;
    }

    int savedByLeaderOf(int term) {
        return (int) (leadersSaved >> (8 * term)) & 0xff;
    }

    /** Means something only while {@link #savedByLeaderOf} is not 0. */
    int savingLeaderOf(int term) {
        return (int) (leaders >> (8 * term)) & 0xff;
    }

    void setSavedByLeader(int term, int leader, int index) {
        long others = ~(0xffL << (8 * term));
        leadersSaved = (leadersSaved & others) | ((long) index << (8 * term));
        leaders = (leaders & others) | ((long) leader << (8 * term));
    }

    int highestTerm() {
        int highest = appended.length - 1;
        for (Node node : nodes) {
            highest = Math.max(highest, node.term);
        }
        return highest;
    }

    State copy() {
        State copy = new State(nodes.clone(), appended, committed);
        copy.damaged = damaged;
        copy.leadersSaved = leadersSaved;
        copy.leaders = leaders;
        copy.entries = entries;
        copy.restarts = restarts;
        copy.stalls = stalls;
        copy.broken = broken;
        return copy;
    }

    long fingerprint() {
        long hash = mix(committed.id, pack(damaged, restarts, stalls));
        hash = mix(mix(hash, leadersSaved), leaders);
        for (Log log : appended) {
            hash = mix(hash, log == null ? 0 : log.id);
        }
        for (Node node : nodes) {
            hash = mix(hash, node.fingerprint());
        }
        return hash;
    }

    /** Joins up to eight numbers below 256. */
    static long pack(int... bytes) {
        long packed = 0;
        for (int each : bytes) {
            packed = (packed << 8) | each;
        }
        return packed;
    }

    static long mix(long hash, long value) {
        long mixed = (hash ^ (hash >>> 31)) * 0x9E3779B97F4A7C15L + value + 1;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        return (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    }

    @Override
    public String toString() {
        return Arrays.toString(nodes) + " committed " + committed.index + "@" + committed.term;
    }
}
