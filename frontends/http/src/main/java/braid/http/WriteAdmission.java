package braid.http;

import braid.host.real.MemoryBudget;
import braid.host.real.RetryLine;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Bytes;
import java.io.IOException;

/** Finds one write its room in the memory budget. A first try that finds none is refused at once, and a retry waits for its turn. */
final class WriteAdmission {
    private static final long PATIENCE_MICROS = 3_000_000;

    /** Room is freed on many threads, none of which tells this one. */
    private static final long LOOK_AGAIN_MICROS = 5_000;

    /** Begins the write, and counts what that holds from then on. */
    interface Start {
        void after(long waitedMicros) throws IOException;
    }

    private final Site site;
    private final RetryLine line;
    private final Exchange exchange;
    private final String account;
    private final Bytes body;
    private final long reserved;
    private final Start start;
    private final long cameAt;

    /** {@code reserved} is the most that the start can take. */
    WriteAdmission(Site site, Exchange exchange, String account, long reserved, Start start) {
        this.site = site;
        this.line = site.budget.retries();
        this.exchange = exchange;
        this.account = account;
        this.body = exchange.body();
        this.reserved = reserved;
        this.start = start;
        this.cameAt = site.loop.nowMicros();
    }

    void ask() throws IOException {
        boolean mayPass = body.length() <= MemoryBudget.SMALL_BYTES || !line.hasWriteOf(account);
        if (mayPass && tryReserve()) {
            begin(0);
            return;
        }
        RetryLine.Place place = line.join(new RetryLine.Write(body.checksum(), body.length(), account.hashCode()));
        MemoryBudget.Share held = exchange.newShare(() -> line.leave(place));
        Runnable leave = () -> {
            line.leave(place);
            held.close();
        };
        exchange.onEnd(leave);
        exchange.dropBody();
        held.set(body.length());
        look(place, leave);
    }

    private void look(RetryLine.Place place, Runnable leave) throws IOException {
        long waited = site.loop.nowMicros() - cameAt;
        if (waited >= PATIENCE_MICROS || !line.mayWait(place)) {
            line.keep(place);
            throw new BraidException(
                    ErrorCode.OVERLOADED, "This node has too many unsaved writes. Try later, or another node.", (int)
                            RetryLine.PAUSE.toMillis());
        }
        if (line.isNext(place) && tryReserve()) {
            leave.run();
            begin(waited);
        } else {
            exchange.after(LOOK_AGAIN_MICROS, () -> look(place, leave));
        }
    }

    private boolean tryReserve() {
        return site.budget.tryAddWork(account, body.length(), reserved);
    }

    /** The body counts as work from here on. Counted as its connection's too, it could have that closed as stalled. */
    private void begin(long waited) throws IOException {
        exchange.dropBody();
        try {
            start.after(waited);
        } finally {
            site.budget.addWork(account, -reserved);
        }
    }
}
