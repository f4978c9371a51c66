package braid.raft.model;

/** A log, as its last entry. Two that have the same entries have the same id. */
final class Log {
    final Log before;
    final int index;
    final int term;
    final Config config;
    /** Where the members last changed. */
    final int configIndex;

    final long id;

    private Log(Log before, int term, Config config) {
        this.before = before;
        this.term = term;
        this.config = config;
        index = before == null ? 0 : before.index + 1;
        configIndex = before != null && before.config.equals(config) ? before.configIndex : index;
        long entry = State.pack(term, config.voters(), config.learners(), config.former());
        id = State.mix(index <= 1 ? index : before.id, entry);
    }

    /** Returns the log of a replica that is made with these members. */
    static Log empty(Config named) {
        return new Log(null, 0, named);
    }

    Log plus(int entryTerm, Config members) {
        return new Log(this, entryTerm, members);
    }

    boolean holds(Log prefix) {
        Log log = this;
        while (log.index > prefix.index) {
            log = log.before;
        }
        return prefix.index == 0 || log.id == prefix.id;
    }

    boolean isAfter(Log other) {
        return term != other.term ? term > other.term : index > other.index;
    }

    @Override
    public String toString() {
        return "%d@%d(%s)".formatted(index, term, config);
    }
}
