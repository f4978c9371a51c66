package braid.raft.model;

/**
 * The members, as sets of bits. An absent voter is a learner here.
 *
 * @param former the voters before an unfinished step between two and three, or none
 */
record Config(int voters, int learners, int former) {
    int all() {
        return voters | learners;
    }

    static int only(int node) {
        return 1 << node;
    }

    static boolean has(int nodes, int node) {
        return (nodes & only(node)) != 0;
    }

    static boolean isMajority(int nodes, int of) {
        return 2 * Integer.bitCount(nodes & of) > Integer.bitCount(of);
    }

    static boolean covers(int nodes, int wanted) {
        return (wanted & ~nodes) == 0;
    }

    static String names(int nodes) {
        StringBuilder text = new StringBuilder();
        for (int node = 0; only(node) <= nodes; node++) {
            text.append(has(nodes, node) ? name(node) : "");
        }
        return text.toString();
    }

    static String name(int node) {
        return String.valueOf((char) ('A' + node));
    }

    @Override
    public String toString() {
        return names(voters)
                + (learners == 0 ? "" : "+" + names(learners))
                + (former == 0 ? "" : " from " + names(former));
    }
}
