package braid.link;

import braid.link.LinkProtocol.EchoReply;
import braid.link.LinkProtocol.EchoRequest;
import braid.link.LinkProtocol.Hello;
import braid.link.LinkProtocol.Ping;
import braid.link.LinkProtocol.Signal;
import braid.wire.Message;

/**
 * The dialling end, which must notice trouble fast, to go elsewhere. It asks for echoes, and doubts the link while one is
 * overdue. A doubted link stays open, so a wrong doubt ends with a prompt echo, and the late one makes the next wait longer.
 *
 * <p>An echo may queue behind megabytes in either direction. So only time counts in which nothing arrived here, or in
 * which, by its own pings, nothing arrived at the other end. Nor does time count in which the {@link ExpressLane} is answered.
 * A link that lives, but whose echo is long overdue, is <em>jammed</em>: see {@link Links#onJam}.
 */
final class Prober implements Liveness {
    /** Between echoes while this end only listens, and while the link is idle. */
    private static final int LISTENING_SWEEPS = 18;

    private static final int IDLE_SWEEPS = 78;

    /** Beside so many messages, one more echo costs little. */
    private static final int BUSY_MESSAGES = 10;

    /** On a congested network one connection can stand still through several retransmissions, while another gets through. */
    private static final int MOST_STALLED_SWEEPS = 60;

    private final Link link;
    private final Links links;
    private final AnswerTimeout.Peak roundTrips = new AnswerTimeout.Peak();

    /** The greeting is the first echo. */
    private boolean asking = true;

    private long askedAt;
    private int sweepsSinceAsked;
    private int sweepsSinceHeard;
    private int sweepsSinceSent;
    private int sweepsSinceExpress = MOST_STALLED_SWEEPS;

    /** The longest that this end has sent nothing, from the last request but one to the last. */
    private int ownSilence;

    /** A bit for each recent sweep in which the users sent or received anything, the present one lowest. */
    private int work;

    private boolean workSinceAsked;
    private int messagesSinceAsked;
    private boolean doubted;
    private int sweepsInDoubt;
    private int suspectedSweeps;
    private boolean jammed;
    private boolean unheard;

    /** How many echoes in a row were slow. The first may be a mishap, so the next is asked for at once. */
    private int laggingEchoes;

    private long slowestEcho;
    private long quickestEcho = Long.MAX_VALUE;

    Prober(Link link, Links links) {
        this.link = link;
        this.links = links;
        this.askedAt = links.loop.nowMicros();
    }

    @Override
    public void beforeSend() {
        if (sweepsSinceAsked >= (++messagesSinceAsked >= BUSY_MESSAGES ? 1 : ECHO_SWEEPS)) {
            check();
        }
        noteSending();
        work |= 1;
    }

    @Override
    public void onMessage(Message message) {
        if (!(message instanceof Signal || message instanceof Hello)) {
            work |= 1;
            workSinceAsked = true;
            messagesSinceAsked++;
        } else if (asking && message instanceof Ping ping) {
            unheard = ping.silentSweeps() - ownSilence > 1;
            judge(ping.silentSweeps() - ownSilence - 1, "it does not hear this side");
        } else if (asking && message instanceof Hello) {
            onAnswered(links.loop.nowMicros() - askedAt);
        } else if (asking && message instanceof EchoReply reply) {
            long micros = links.loop.nowMicros() - askedAt;
            roundTrips.observe(micros);
            long travelled = micros - Math.min(reply.heldMicros(), AnswerTimeout.SWEEP_MICROS);
            slowestEcho = Math.max(slowestEcho, travelled);
            onAnswered(travelled);
        }
    }

    @Override
    public void sweep(boolean heard) {
        boolean flowHasStopped = (work & 1) == 0 && Integer.bitCount(work & 0b1_1110) >= 2;
        work <<= 1;
        sweepsSinceHeard = heard ? 0 : sweepsSinceHeard + 1;
        sweepsSinceAsked++;
        sweepsSinceSent++;
        sweepsInDoubt = doubted ? sweepsInDoubt + 1 : 0;
        suspectedSweeps = Math.max(0, suspectedSweeps - 1);
        roundTrips.fade();
        slowestEcho = Math.max(slowestEcho, links.patience.lateMicros()); // Any echo would have waited as long.
        sweepsSinceExpress =
                isLagging() && link.hasAnsweredExpress() ? 0 : Math.min(sweepsSinceExpress + 1, MOST_STALLED_SWEEPS);
        if (silenceOf(sweepsSinceHeard) >= AnswerTimeout.MOST_SWEEPS) {
            link.giveUp("no answer");
        } else if (asking) {
            judge(Math.min(sweepsSinceAsked, sweepsSinceHeard + 1), "no answer");
            doubtIfSuspectedAndLate();
            if (isStuckInAQueue()) {
                links.onJam();
            }
        } else if (((flowHasStopped || messagesSinceAsked >= 2 * BUSY_MESSAGES) && sweepsSinceAsked >= ECHO_SWEEPS)
                || laggingEchoes == 1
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
            messagesSinceAsked = 0;
            link.signal(new EchoRequest());
        }
    }

    @Override
    public long backlogMicros() {
        check();
        return (doubted && !jammed) || link.remote() == null ? 0 : links.loop.nowMicros() - askedAt;
    }

    @Override
    public boolean awaitsEcho() {
        return asking;
    }

    @Override
    public boolean isLagging() {
        // The answer may be held for one sweep.
        return laggingEchoes > 0
                || (asking
                        && sweepsSinceAsked >= ECHO_SWEEPS
                        && 2 * (links.loop.nowMicros() - askedAt) > 3 * AnswerTimeout.SWEEP_MICROS);
    }

    @Override
    public void doubtAsJammed() {
        if (!doubted) {
            check();
            doubted = true;
            jammed = true;
            link.doubt("its answers are late");
        }
    }

    @Override
    public void doubtGreeting() {
        if (!doubted) {
            doubted = true;
            link.doubt("no answer");
        }
    }

    @Override
    public boolean isJammed() {
        return jammed;
    }

    @Override
    public boolean isDoubted() {
        return doubted;
    }

    @Override
    public long takeSlowestEchoMicros() {
        long soFar =
                asking && (jammed || !doubted) && silenceOf(sweepsSinceHeard) <= ECHO_SWEEPS && link.remote() != null
                        ? links.loop.nowMicros() - askedAt - AnswerTimeout.SWEEP_MICROS
                        : 0;
        long slowest = Math.max(slowestEcho, soFar);
        slowestEcho = 0;
        return slowest;
    }

    @Override
    public void suspect() {
        suspectedSweeps = PING_SWEEPS;
        check();
        doubtIfSuspectedAndLate();
    }

    private void doubtIfSuspectedAndLate() {
        if (suspectedSweeps > 0
                && !doubted
                && sweepsSinceAsked >= ECHO_SWEEPS
                && isUnusual(links.loop.nowMicros() - askedAt)
                && links.patience.isJamSudden()) {
            doubtAsJammed();
        }
    }

    private boolean isStuckInAQueue() {
        boolean lives = link.remote() != null
                && (jammed || !doubted)
                && silenceOf(unheard ? sweepsSinceAsked : sweepsSinceHeard) < ECHO_SWEEPS;
        long sweeps = Math.min(
                sweepsSinceAsked, Math.round((double) (links.loop.nowMicros() - askedAt) / AnswerTimeout.SWEEP_MICROS));
        return lives && sweeps >= links.patience.sweepsForJam(quickestEcho);
    }

    private boolean isUnusual(long echoMicros) {
        return (echoMicros - ECHO_SWEEPS * AnswerTimeout.SWEEP_MICROS) / 2 >= quickestEcho;
    }

    private void noteSending() {
        if (!asking) {
            ownSilence = Math.max(ownSilence, sweepsSinceSent);
        }
        sweepsSinceSent = 0;
    }

    private void onAnswered(long travelledMicros) {
        quickestEcho = Math.min(quickestEcho, travelledMicros);
        boolean lagged = sweepsSinceAsked >= ECHO_SWEEPS && travelledMicros > ECHO_SWEEPS * AnswerTimeout.SWEEP_MICROS;
        laggingEchoes = lagged ? Math.min(laggingEchoes + 1, 2) : 0;
        links.patience.onRoundTrip(links.loop.nowMicros() - askedAt);
        // The other end's count of silence may have run since the request.
        ownSilence = sweepsSinceSent == sweepsSinceAsked ? 0 : sweepsSinceAsked;
        asking = false;
        unheard = false;
        if (doubted
                && isUnusual(travelledMicros)
                && sweepsInDoubt < AnswerTimeout.MOST_SWEEPS
                && links.isAnyPromptBut(link)) {
            check(); // Whoever came back now would wait as long.
        } else if (doubted) {
            doubted = false;
            jammed = false;
            links.onWrongDoubt();
        }
    }

    /** Returns how much of this connection's silence counts as that of the process at its other end. */
    private int silenceOf(int sweeps) {
        return sweeps >= MOST_STALLED_SWEEPS ? sweeps : Math.min(sweeps, sweepsSinceExpress);
    }

    private void judge(int silentSweeps, String why) {
        int sweepsOverdue = silenceOf(silentSweeps);
        boolean greeted = link.remote() != null;
        int patience = greeted ? links.patience.sweepsForEcho(roundTrips) : links.patience.sweepsForGreeting();
        if (sweepsOverdue > AnswerTimeout.MOST_SWEEPS) {
            link.giveUp(why);
        } else if (sweepsOverdue >= patience && !doubted) {
            doubted = true;
            if (greeted) {
                links.checkAll();
                links.patience.onTrouble();
            }
            link.doubt(why);
        }
    }
}
