package braid.link;

import braid.link.LinkProtocol.EchoReply;
import braid.link.LinkProtocol.EchoRequest;
import braid.link.LinkProtocol.Hello;
import braid.link.LinkProtocol.Ping;
import braid.link.LinkProtocol.Signal;
import braid.link.LinkProtocol.Strained;
import braid.wire.Message;

/**
 * The dialling end, which must notice trouble fast, to go elsewhere. It asks for echoes, and doubts the link while one is
 * overdue. A doubted link stays open, so a wrong doubt ends with the echo, whose delay then makes the next wait longer.
 * In a {@link Spell}, only the links that its first fault has hit are doubted quickly.
 *
 * <p>An echo may queue behind megabytes in either direction. So only time counts in which nothing arrived here, or in
 * which, by its own pings, nothing arrived at the other end. If it is stuck in such a queue, the link has {@linkplain Jams jammed}.
 */
final class Prober implements Liveness {
    /** Between echoes while this end only listens, and while the link is idle. */
    private static final int LISTENING_SWEEPS = 18;

    private static final int IDLE_SWEEPS = 78;

    /** A link that has worked in so many of the last 32 sweeps is in steady use. A burst on any other may just be large. */
    private static final int STEADY_SWEEPS = 12;

    /** The other end's signals come every two sweeps while it sends. */
    private static final int SIGNAL_SWEEPS = ECHO_SWEEPS + 1;

    /** A full link is not quickly filled further, so its echoes may be only this much later than its quickest. */
    private static final long LATE_MICROS = 75_000;

    /** Steady traffic stays well below these factors. That of one link can come in lumps, as it does for a spare follower. */
    private static final double SURGE_OF_A_LINK = 2;

    private static final double SURGE_OF_ALL_LINKS = 1.5;

    private final Link link;
    private final Links links;
    private final AnswerTimeout.Peak roundTrips = new AnswerTimeout.Peak();

    /** Whether silence is expected at this address, and there has been no greeting. */
    private boolean wasSilent;

    /** The greeting is the first echo. */
    private boolean asking = true;

    private long askedAt;
    private int sweepsSinceAsked;
    private int sweepsSinceHeard;
    private int sweepsSinceSent;

    /** The longest that this end has sent nothing, from the last request but one to the last. */
    private int ownSilence;

    /** A bit for each recent sweep in which the users sent or received anything, the present one lowest. */
    private int work;

    private boolean workSinceAsked;
    private boolean doubted;
    private long answeredInSpell = -1;
    private int warnedSweepsLeft;
    private long slowestEcho;
    private long quickestEcho = Long.MAX_VALUE;
    private int sweepsHeardInARow;
    private int sweepsSinceSignal;

    /** Whether the other end has shown that it runs, and has not got the request, when that was due. */
    private boolean missed;

    private boolean lastEchoWasLate;

    /** Whether the present echo, or the first of the late ones before it, was asked for in a calm, and no jam has been acted on since. */
    private boolean mayJam;

    private boolean wasFull;
    private boolean sendsLoad;

    /** How many echoes in a row were late while the link was full. One may be a pause of the other end. */
    private int lateAndFull;

    Prober(Link link, Links links, boolean wasSilent) {
        this.wasSilent = wasSilent;
        this.link = link;
        this.links = links;
        this.askedAt = links.loop.nowMicros();
    }

    @Override
    public void beforeSend() {
        if (sweepsSinceAsked >= ECHO_SWEEPS) {
            check();
        }
        noteSending();
        work |= 1;
    }

    @Override
    public void onMessage(Message message) {
        sweepsSinceSignal = message instanceof Signal ? 0 : sweepsSinceSignal;
        if (!(message instanceof Signal || message instanceof Hello)) {
            work |= 1;
            workSinceAsked = true;
        } else if (message instanceof Strained) {
            warnedSweepsLeft = Spell.WARNING_SWEEPS;
            check(); // Its trouble may be that it hears nobody. On an idle link, the next user would wait to find that
            // out.
        } else if (asking && message instanceof Ping ping) {
            sendsLoad = ping.loaded();
            missed |= sweepsSinceAsked >= ECHO_SWEEPS;
            // A busy process has fewer sweeps than its neighbour, and so underrates its own silence.
            judge(Math.min(ping.silentSweeps() - ownSilence - 1, sweepsSinceAsked + 1), "it does not hear this side");
            lookForJam();
        } else if (message instanceof Ping ping && sweepsSinceSent - ping.silentSweeps() >= ECHO_SWEEPS) {
            check(); // The ping has been long on its way.
        } else if (asking && message instanceof Hello) {
            doubted &= !wasSilent; // That doubt was right, and the node is back.
            wasSilent = false;
            onAnswered();
        } else if (asking && message instanceof EchoReply reply) {
            long micros = links.loop.nowMicros() - askedAt;
            roundTrips.observe(micros);
            long travelled = Math.max(0, micros - Math.min(reply.heldMicros(), AnswerTimeout.SWEEP_MICROS));
            slowestEcho = Math.max(slowestEcho, travelled);
            quickestEcho = Math.min(quickestEcho, travelled);
            onAnswered();
            lastEchoWasLate = travelled > 2 * quickestEcho + LATE_MICROS;
            lateAndFull = wasFull && lastEchoWasLate ? lateAndFull + 1 : 0;
            if (lateAndFull == 1) {
                check();
            } else if (lateAndFull > 1) {
                onJammed();
            }
        }
    }

    @Override
    public void sweep(boolean heard) {
        boolean flowHasStopped = (work & 1) == 0 && Integer.bitCount(work & 0b1_1110) >= 2;
        work <<= 1;
        sweepsSinceHeard = heard ? 0 : sweepsSinceHeard + 1;
        sweepsHeardInARow = heard ? sweepsHeardInARow + 1 : 0;
        wasFull |= !link.isWritable();
        warnedSweepsLeft = Math.max(0, warnedSweepsLeft - 1);
        sweepsSinceSignal++;
        sweepsSinceAsked++;
        sweepsSinceSent++;
        roundTrips.fade();
        slowestEcho = Math.max(slowestEcho, links.patience.lateMicros()); // Any echo would have waited as long.
        if (sweepsSinceHeard >= AnswerTimeout.MOST_SWEEPS) {
            link.giveUp("no answer");
        } else if (mayJam && lastEchoWasLate && links.jams.hasJustActed()) {
            onJammed();
        } else if (asking) {
            judge(Math.min(sweepsSinceAsked, sweepsSinceHeard + 1), "no answer");
            lookForJam();
        } else if ((flowHasStopped && sweepsSinceAsked >= ECHO_SWEEPS)
                || !link.isWritable()
                || Math.min(sweepsHeardInARow, sweepsSinceSignal) > SIGNAL_SWEEPS
                || sweepsSinceHeard > PING_SWEEPS
                || sweepsSinceAsked >= (workSinceAsked ? LISTENING_SWEEPS : IDLE_SWEEPS)) {
            check();
        }
    }

    @Override
    public void check() {
        if (!asking) {
            noteSending();
            asking = true;
            askedAt = links.loop.nowMicros();
            sweepsSinceAsked = 0;
            workSinceAsked = false;
            missed = false;
            sendsLoad = false;
            mayJam = lastEchoWasLate ? mayJam : links.spell.wasCalm();
            wasFull = false;
            link.signal(new EchoRequest());
        }
    }

    @Override
    public long backlogMicros() {
        check();
        return doubted || link.remote() == null ? 0 : links.loop.nowMicros() - askedAt;
    }

    @Override
    public boolean isDoubted() {
        return doubted;
    }

    @Override
    public long takeSlowestEchoMicros() {
        long soFar = asking && !doubted && sweepsSinceHeard <= ECHO_SWEEPS && link.remote() != null
                ? links.loop.nowMicros() - askedAt - AnswerTimeout.SWEEP_MICROS
                : 0;
        long slowest = Math.max(slowestEcho, soFar);
        slowestEcho = 0;
        return slowest;
    }

    private void lookForJam() {
        if (quickestEcho != Long.MAX_VALUE
                && (missed || sweepsHeardInARow >= SIGNAL_SWEEPS)
                && sweepsSinceAsked
                        >= links.patience.sweepsForJam(quickestEcho) - (wasFull || links.jams.hasJustActed() ? 1 : 0)) {
            onJammed();
        }
    }

    private void onJammed() {
        links.spell.onTrouble();
        if (!(sendsLoad || wasFull || link.receivesLoad() || links.jams.hasJustActed())) {
            return; // Nothing shows that a queue could have formed.
        }
        if (mayJam && !links.jams.hasJustActed() && isSurging()) {
            links.spell.holdStill();
        }
        boolean acts = mayJam && link.isOpen() && links.spell.isNew() && Integer.bitCount(work) >= STEADY_SWEEPS;
        mayJam = false;
        if (acts) {
            links.checkAll();
            links.jams.act(link);
        }
    }

    /** A client's surge may be the copies that it sends round the narrow place. */
    private boolean isSurging() {
        return (link.traffic.hasRisenBy(SURGE_OF_A_LINK) || links.traffic.hasRisenBy(SURGE_OF_ALL_LINKS))
                && links.hello().node() != LinkProtocol.CLIENT;
    }

    private void noteSending() {
        if (!asking) {
            ownSilence = Math.max(ownSilence, sweepsSinceSent);
        }
        sweepsSinceSent = 0;
    }

    private void onAnswered() {
        links.patience.onRoundTrip(links.loop.nowMicros() - askedAt);
        // The other end's count of silence may have run since the request.
        ownSilence = sweepsSinceSent == sweepsSinceAsked ? 0 : sweepsSinceAsked;
        asking = false;
        answeredInSpell = links.spell.number();
        if (doubted) {
            doubted = false;
            links.onWrongDoubt();
        }
    }

    private void judge(int sweepsOverdue, String why) {
        boolean greeted = link.remote() != null;
        int patience = greeted ? links.patience.sweepsForEcho(roundTrips) : links.patience.sweepsForGreeting();
        if (sweepsOverdue > AnswerTimeout.MOST_SWEEPS) {
            link.giveUp(why);
        } else if (sweepsOverdue >= patience && !doubted) {
            links.spell.onTrouble();
            if (mayDoubtEarly() || sweepsOverdue >= links.spell.patienceSweeps()) {
                doubted = true;
                if (greeted) {
                    links.checkAll();
                }
                links.onDoubt();
                link.doubt(why);
            }
        }
    }

    /** A node that has answered since the spell began was not hit by its fault, and is about to get the backlog. */
    private boolean mayDoubtEarly() {
        boolean isFirstFault = links.spell.isCalm() || (links.spell.isNew() && answeredInSpell != links.spell.number());
        return wasSilent || (isFirstFault && warnedSweepsLeft == 0);
    }
}
