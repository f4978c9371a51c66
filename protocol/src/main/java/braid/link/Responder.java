package braid.link;

import braid.host.Loop;
import braid.link.LinkProtocol.EchoReply;
import braid.link.LinkProtocol.EchoRequest;
import braid.link.LinkProtocol.Hello;
import braid.link.LinkProtocol.Ping;
import braid.link.LinkProtocol.Strained;
import braid.wire.Message;

/** The accepting end. It shows that it lives and what it hears, and itself only has to tidy up. */
final class Responder implements Liveness {
    private static final int CLOSE_SWEEPS = 400;

    private final Link link;
    private final Loop loop;
    private boolean echoOwed;
    private long askedAt;
    private int sweepsSinceHeard;
    private int sweepsSinceSent;
    private int sweepsSinceWork = ECHO_SWEEPS;
    private int sweepsSinceSignal;

    /** A bit for each recent sweep in which anything arrived, the present one lowest. */
    private int input;

    Responder(Link link, Loop loop) {
        this.link = link;
        this.loop = loop;
    }

    @Override
    public void beforeSend() {
        if (echoOwed || (sweepsSinceHeard > ECHO_SWEEPS && sweepsSinceSignal >= ECHO_SWEEPS)) {
            signal();
        }
        sweepsSinceSent = 0;
        sweepsSinceWork = 0;
    }

    @Override
    public void onMessage(Message message) {
        sweepsSinceHeard = 0;
        if (message instanceof EchoRequest) {
            echoOwed = true;
            askedAt = loop.nowMicros();
            if (sweepsSinceWork >= ECHO_SWEEPS) { // Else it waits for a message to travel with.
                signal();
            }
        }
    }

    @Override
    public void sweep(boolean heard) {
        sweepsSinceHeard = heard ? 0 : sweepsSinceHeard + 1;
        input = input << 1 | (heard ? 1 : 0);
        sweepsSinceSent++;
        sweepsSinceWork++;
        sweepsSinceSignal++;
        // While input comes with no request in it, one may be queued behind that input.
        boolean awaited = heard && sweepsSinceSent > ECHO_SWEEPS;
        // A flow that stops may be stuck in its sender's queue, which cannot tell that from a pause here.
        boolean stopped = (input & 0b11_1111) == 0b11_1000;
        if (sweepsSinceHeard > CLOSE_SWEEPS) {
            link.giveUp("no answer");
        } else if (echoOwed || awaited || stopped || sweepsSinceSent >= PING_SWEEPS) {
            signal();
        }
    }

    @Override
    public void warnOfStrain() {
        Hello remote = link.remote();
        if (remote != null && remote.version() >= Strained.SINCE) {
            link.signal(new Strained());
        }
    }

    private void signal() {
        link.signal(
                echoOwed ? new EchoReply(loop.nowMicros() - askedAt) : new Ping(sweepsSinceHeard, link.receivesLoad()));
        echoOwed = false;
        sweepsSinceSent = 0;
        sweepsSinceSignal = 0;
    }
}
