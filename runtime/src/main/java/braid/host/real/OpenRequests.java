package braid.host.real;

import braid.wire.MalformedException;
import java.util.HashMap;
import java.util.Map;

/** Counts the requests of one client's connection that have no reply yet. A client can make some wait for long. */
final class OpenRequests {
    /** The futures, timers and messages to other nodes of the least request. */
    private static final int OVERHEAD_BYTES = 512;

    private final MemoryBudget.Share share;
    private final Map<Long, Long> bytesByCall = new HashMap<>();

    OpenRequests(MemoryBudget.Share share) {
        this.share = share;
    }

    /** Counts a request, which may evict the share. */
    void open(long call, long decodedBytes) {
        if (bytesByCall.putIfAbsent(call, decodedBytes + OVERHEAD_BYTES) != null) {
            throw new MalformedException("two open requests have the number " + call);
        }
        share.add(decodedBytes + OVERHEAD_BYTES);
    }

    void onAnswered(long call) {
        Long bytes = bytesByCall.remove(call);
        if (bytes != null) {
            share.add(-bytes);
        }
    }
}
