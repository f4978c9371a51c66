package braid.audit.check;

import braid.audit.record.Event;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Outage;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Sent;
import java.util.List;

/**
 * Checks that service goes on while a minority is out, which a cluster that merely waits for its return would fail.
 * Only the library is timed, since the other frontends' clients wait as long as their own timeouts say.
 */
record TakeoverCheck(RecordedHistory history, Verdict verdict) {
    private static final long LIMIT_MILLIS = 3_000;

    void run() {
        List<Outage> outages = history.all(Outage.class);
        long longest = 0;
        for (Got got : history.all(Got.class)) {
            Sent write = history.sent.get(got.content().id());
            if (write != null && isTimed(write, got) && outages.stream().anyMatch(outage -> covers(outage, write))) {
                long wait =
                        Math.max(got.at(), history.acknowledgedAt(got.content().id())) - write.at();
                longest = Math.max(longest, wait);
                verdict.expect(Promise.TAKEOVER, wait <= LIMIT_MILLIS, () -> wait + " ms from " + write + " to " + got);
            }
        }
        if (!outages.isEmpty()) {
            verdict.note("Longest wait in ms of the library, with a minority out: " + longest);
        }
    }

    private boolean isTimed(Sent write, Got got) {
        return write.writer().startsWith(Event.LIBRARY)
                && got.reader().startsWith(Event.LIBRARY)
                && history.opened(got.reader()).role() == Role.FOLLOWER;
    }

    /** A later write could be saved in time by the nodes' return, or be held up by the next fault. */
    private static boolean covers(Outage outage, Sent write) {
        return outage.from() <= write.at() && write.at() + LIMIT_MILLIS <= outage.to();
    }
}
