package braid.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Hello;
import braid.link.RequestBoundary;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.FairShare;
import braid.model.Right;
import braid.model.Right.Level;
import braid.model.Token;
import braid.peer.NodeContext;
import braid.peer.Tenants;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.Feeds;
import braid.protocol.AdminProtocol.Recover;
import braid.protocol.AdminProtocol.ShardStatus;
import braid.protocol.GroupProtocol.GroupList;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.ReadProtocol.Ended;
import braid.protocol.ReadProtocol.Subscribe;
import braid.protocol.SecurityProtocol.AdmitHost;
import braid.protocol.SecurityProtocol.CreateToken;
import braid.protocol.SecurityProtocol.Identity;
import braid.protocol.SecurityProtocol.RevokeToken;
import braid.protocol.SecurityProtocol.Revoked;
import braid.protocol.SecurityProtocol.WhoAmI;
import braid.protocol.WriteProtocol.Write;
import braid.wire.Message;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Guards a secured node. A client's token is looked up once, at its greeting, in this node's copy of the catalog, so
 * known tokens work while the catalog is down, for as long as the {@link Lease} lasts. Each change of the copy ends the links whose token it revokes.
 */
final class TokenGuard implements Access {
    /** The command that begins a suspension, or revokes its own token, must still get its answer. New requests are refused at once. */
    static final long LAST_ANSWER_MICROS = 1_000_000;

    private record Client(Token token, WriteAuthorizer writes) {}

    private final NodeContext context;
    private final TokenStore tokens;
    private final Suspension suspension;
    private final Rights rights;
    private final Lease lease;
    private final NodeCertificates certificates;
    private final RecoveryPermit permit;
    private final HostAdmission admission;
    private final Map<Link, Client> clients = new LinkedHashMap<>();

    /** Links that are revoking their own token. */
    private final Set<Link> resigning = new HashSet<>();

    private long refusals;

    private TokenGuard(NodeContext context, Security security, Suspension suspension) {
        this.context = context;
        this.tokens = new TokenStore(context.catalog(), security, suspension);
        this.admission = new HostAdmission(context.loop(), context.catalog(), context.leaders());
        this.permit = new RecoveryPermit(context);
        this.suspension = suspension;
        this.rights = new Rights(context.catalog());
        this.lease = new Lease(
                context.loop(),
                context.catalog(),
                context.self(),
                why -> List.copyOf(clients.keySet()).forEach(link -> link.refuse(why)));
        this.certificates = new NodeCertificates(context, admission, lease, security.certificate());
    }

    static TokenGuard start(NodeContext context, Security security) {
        Suspension suspension = new Suspension(context);
        TokenGuard guard = new TokenGuard(context, security, suspension);
        suspension.onBegun(() -> context.loop().schedule(LAST_ANSWER_MICROS, guard::endSuspended));
        context.dispatcher()
                .serve(WhoAmI.class, (link, who) -> completedFuture(new Identity(guard.clientOf(link).token)));
        context.catalog().onChange(guard::endRevoked);
        context.counters().add("tokens_refused_total", () -> guard.refusals);
        return guard;
    }

    @Override
    public void renewCertificate(String hash) {
        certificates.renew(hash);
    }

    @Override
    public void manageWith(Editor editor) {
        Revocations revocations = new Revocations(context);
        revocations.serve(editor);
        tokens.serve(editor, revocations);
        tokens.declareFirst(context);
        certificates.serve(editor);
    }

    @Override
    public void greet(Link link, Hello hello) {
        if (hello.node() != LinkProtocol.CLIENT) {
            certificates.admit(link, hello.node(), hello.token());
            return;
        }
        if (hello.token().isEmpty()) {
            throw refusal("This cluster needs a token. Give one with --token-file, BRAID_TOKEN_FILE or BRAID_TOKEN.");
        }
        String hash = Token.hashOf(hello.token());
        Token token = tokens.find(hash);
        if (token == null) {
            link.refuseWhenKnown(context.catalog().refresh().thenApply(fresh -> afterRefresh(hash)));
        } else if (token.revoked()) {
            throw revoked(token);
        } else {
            admit(link, token);
        }
    }

    @Override
    public @Nullable String suspension() {
        return suspension.describe();
    }

    @Override
    public @Nullable String waitingHosts() {
        return admission.describe();
    }

    @Override
    public @Nullable String outage() {
        return lease.isHeld() || context.catalog().foundingShards() == 0
                ? suspension.outage()
                : lease.lapsed().getMessage();
    }

    @Override
    public void deliver(Link link, Message message, Consumer<Message> handler) {
        if (link.node() != LinkProtocol.CLIENT) {
            handler.accept(message);
            return;
        }
        Client client = clientOf(link);
        if (hasResigned(link, client.token)) {
            return;
        }
        CompletableFuture<Void> check = check(link, client.token, message);
        if (check.isDone() && !check.isCompletedExceptionally()) {
            handler.accept(message instanceof Write write ? client.writes.screen(link, write) : message);
            return;
        }
        // A message that is allowed only later cannot be handled then, out of its order.
        Consumer<BraidException> refuse = message instanceof Subscribe subscribe
                ? why -> link.send(new Ended(subscribe.id(), Failure.of(why)))
                : link::refuse;
        RequestBoundary.run(context.loop(), () -> check, allowed -> refuse.accept(justLearnt("feed")), refuse);
    }

    @Override
    public CompletableFuture<? extends Message> answer(
            Link link, Message request, Function<Message, CompletableFuture<? extends Message>> handler) {
        if (link.node() != LinkProtocol.CLIENT) {
            return handler.apply(request);
        }
        Client client = clientOf(link);
        return check(link, client.token, request)
                .thenCompose(allowed -> confirm(link, request))
                .thenCompose(allowed -> request instanceof Produce produce
                        ? client.writes.screen(produce, handler).thenApply(Message.class::cast)
                        : handle(link, client.token, request, handler)
                                .thenApply(reply -> visibleTo(client.token, reply)));
    }

    private CompletableFuture<? extends Message> handle(
            Link link, Token token, Message request, Function<Message, CompletableFuture<? extends Message>> handler) {
        if (!(request instanceof RevokeToken revoke && revoke.name().equals(token.name()))) {
            return handler.apply(request);
        }
        resigning.add(link);
        return handler.apply(request)
                .whenComplete((reply, refusal) -> context.loop().schedule(LAST_ANSWER_MICROS, () -> {
                    resigning.remove(link);
                    endRevoked();
                }));
    }

    private boolean hasResigned(Link link, Token token) {
        return resigning.contains(link) && !isValid(token.hash());
    }

    @Override
    public CompletableFuture<Void> admitWatcher(String secret) {
        String hash = Token.hashOf(secret);
        CompletableFuture<Void> known = tokens.find(hash) != null
                ? completedFuture(null)
                : context.catalog().refresh();
        return known.thenRun(() -> {
            Token token = tokens.find(hash);
            if (token == null || token.revoked()) {
                throw token == null ? unknown() : revoked(token);
            }
            Rights.require(token, Level.SEE, Right.EVERY_NAME);
        });
    }

    @Override
    public @Nullable Token tokenOf(Link link) {
        return link.node() == LinkProtocol.CLIENT ? clientOf(link).token : null;
    }

    private CompletableFuture<Void> check(Link link, Token token, Message message) {
        if (hasResigned(link, token)) {
            return CompletableFuture.failedFuture(revoked(token));
        }
        BraidException doubt = lease.isHeld() ? tokens.suspensionOf(token) : lease.lapsed();
        return doubt == null || Rights.isForAnOutage(message)
                ? rights.check(token, message)
                : CompletableFuture.failedFuture(doubt);
    }

    /** What the frontends read for all their callers together is no tenant's. */
    private void admit(Link link, Token token) {
        Tenants tenants = context.counters().tenants();
        String tenant = tokens.isOfFrontends(token) ? FairShare.EVERYONE : token.name();
        Runnable disconnect = tenants.connect("native", tenant);
        tenants.identify(link, tenant);
        clients.put(link, new Client(token, new WriteAuthorizer(context.catalog(), token)));
        link.onClosed(reason -> {
            clients.remove(link);
            resigning.remove(link);
            disconnect.run();
        });
    }

    /** A revoked admin must neither make itself a new token, nor admit a host, nor force a recovery, through a node whose copy of the catalog is behind. */
    private CompletableFuture<?> confirm(Link link, Message request) {
        if (request instanceof Recover recover) {
            requireNoWaitingHost(recover);
            return permit.require(clientOf(link).token, recover, confirmByCatalog(link));
        }
        return request instanceof CreateToken || request instanceof RevokeToken || request instanceof AdmitHost
                ? confirmByCatalog(link)
                : completedFuture(null);
    }

    /** A host that a restore has forgotten may have the longest log of a shard. None can be admitted while the catalog is down. */
    private void requireNoWaitingHost(Recover recover) {
        String waiting = admission.describe();
        if (waiting != null && recover.plan().stream().noneMatch(step -> step.shard() == Catalog.SHARD)) {
            throw new BraidException(ErrorCode.CONFLICT, "The plan may lack the logs of some nodes. " + waiting);
        }
    }

    private CompletableFuture<Void> confirmByCatalog(Link link) {
        return context.catalog().refresh().thenRun(() -> {
            Token token = clientOf(link).token;
            BraidException why = isValid(token.hash()) ? tokens.suspensionOf(token) : revoked(token);
            if (why != null) {
                throw why;
            }
        });
    }

    private static Message visibleTo(Token token, Message reply) {
        if (reply instanceof Feeds all) {
            return new Feeds(all.feeds().stream()
                    .filter(feed -> token.may(Level.SEE, feed.name()))
                    .toList());
        }
        if (reply instanceof GroupList all && !token.mayEverywhere(Level.SEE)) {
            return new GroupList(
                    all.groups().stream()
                            .filter(group -> token.owns(group.name(), group.owner()))
                            .filter(group -> group.feeds().isEmpty()
                                    || group.feeds().stream().anyMatch(feed -> token.may(Level.SEE, feed)))
                            .map(group -> withVisibleFeeds(token, group))
                            .toList(),
                    all.nextShard());
        }
        // Whoever writes a Kafka group's record can name any feed in it.
        if (reply instanceof GroupStatus status && !token.mayEverywhere(Level.SEE)) {
            return new GroupStatus(
                    withVisibleFeeds(token, status.group()),
                    status.streams().stream()
                            .filter(stream -> token.may(Level.READ, stream.feed()))
                            .toList(),
                    status.skips().stream()
                            .filter(skip -> token.may(Level.READ, skip.feed()))
                            .toList());
        }
        if (reply instanceof ClusterStatus status && !token.mayEverywhere(Level.SEE)) {
            return new ClusterStatus(
                    status.cluster(),
                    status.available(),
                    status.healthy(),
                    status.nodes(),
                    status.shards().stream()
                            .map(shard -> withVisibleStalls(token, shard))
                            .toList(),
                    status.problems(),
                    status.settings(),
                    status.moves(),
                    status.version(),
                    List.of());
        }
        return reply;
    }

    private static GroupSummary withVisibleFeeds(Token token, GroupSummary group) {
        List<String> feeds = group.feeds().stream()
                .filter(feed -> token.may(Level.SEE, feed))
                .toList();
        return new GroupSummary(
                group.name(),
                group.kind(),
                feeds,
                group.workers(),
                group.owner(),
                group.countsAsLost(),
                group.stopped(),
                group.trimmedThroughMillis());
    }

    private static ShardStatus withVisibleStalls(Token token, ShardStatus shard) {
        return new ShardStatus(
                shard.shard(),
                shard.leader(),
                shard.replicas(),
                shard.movingTo(),
                shard.waitingFor(),
                shard.stalls().stream()
                        .filter(stalled -> token.may(Level.SEE, stalled.feed()))
                        .toList(),
                shard.open());
    }

    private Client clientOf(Link link) {
        Client client = clients.get(link);
        if (client == null) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "The connection has ended.");
        }
        return client;
    }

    private void endRevoked() {
        Map<String, Boolean> validByHash = new LinkedHashMap<>();
        new LinkedHashMap<>(clients).forEach((link, client) -> {
            if (validByHash.computeIfAbsent(client.token.hash(), this::isValid)) {
                return;
            }
            if (resigning.contains(link)) {
                link.sendOnly(message -> message instanceof Revoked || message instanceof Failure);
            } else {
                link.refuse(revoked(client.token));
            }
        });
    }

    private void endSuspended() {
        new LinkedHashMap<>(clients).forEach((link, client) -> {
            BraidException why = tokens.suspensionOf(client.token);
            if (why != null) {
                link.refuse(why);
            }
        });
    }

    private boolean isValid(String hash) {
        Token token = tokens.find(hash);
        return token != null && !token.revoked();
    }

    /** Nothing is kept for a stranger, so the holder of a token that was only new here must send it all again. */
    private BraidException afterRefresh(String hash) {
        return tokens.find(hash) != null ? justLearnt("token") : unknown();
    }

    private BraidException unknown() {
        return refusal("The token is not one of this cluster's. Check that it is whole, and for this cluster.");
    }

    private static BraidException justLearnt(String what) {
        return new BraidException(ErrorCode.UNAVAILABLE, "This node has only just heard of the " + what + ".", 1);
    }

    private BraidException revoked(Token token) {
        return refusal("Token '" + token.name() + "' was revoked. Ask an admin for another.");
    }

    private BraidException refusal(String message) {
        refusals++;
        return new BraidException(ErrorCode.UNAUTHENTICATED, message);
    }
}
