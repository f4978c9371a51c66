package braid.group;

import braid.catalog.Catalog;
import braid.group.CoordinatorProtocol.Forward;
import braid.group.CoordinatorProtocol.ListInShard;
import braid.group.CoordinatorProtocol.PeekGroups;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.GroupProtocol.Advance;
import braid.protocol.GroupProtocol.Checkpoints;
import braid.protocol.GroupProtocol.DeclareGroup;
import braid.protocol.GroupProtocol.DropGroup;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.GroupList;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.Join;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KeepKafkaGroup;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Purpose;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.SeekGroup;
import braid.protocol.GroupProtocol.SetGroupOwner;
import braid.protocol.GroupProtocol.SkipChange;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.GroupProtocol.Synced;
import braid.protocol.GroupProtocol.ToGroup;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.wire.Message;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers the requests about groups that {@link GroupRouter} passes to this node, as the leader of their shards. */
final class Requests {
    /** How long a status waits for the workers to report. */
    private static final long REPORT_MICROS = 100_000;

    private final NodeContext context;
    private final Shards shards;
    private final Coordinators coordinators;
    private final Losses losses;
    private final PageChecks pages;

    Requests(NodeContext context, Shards shards, Coordinators coordinators) {
        this.context = context;
        this.shards = shards;
        this.coordinators = coordinators;
        this.losses = new Losses(context);
        this.pages = new PageChecks(context.loop(), context.catalog(), context.leaders());
    }

    void start() {
        pages.serve(shards);
        shards.serve(Forward.class, (shard, forward) -> answer(shard, forward).thenApply(Message.class::cast));
        shards.serve(
                ListInShard.class,
                (shard, list) -> learnOf(list.recoveries())
                        .thenCompose(fresh -> shard.close(Stamps.NONE))
                        .thenApply(current -> list(shard)));
        context.dispatcher()
                .serve(
                        PeekGroups.class,
                        (link, peek) -> learnOf(peek.recoveries()).thenApply(fresh -> {
                            Shard shard = shards.get(peek.shard());
                            if (shard == null || !shard.replica().isTrusted()) {
                                throw new BraidException(
                                        ErrorCode.UNAVAILABLE,
                                        "This node has no sound copy of shard " + peek.shard() + ".");
                            }
                            return list(shard);
                        }));
    }

    private CompletableFuture<? extends Message> answer(Shard shard, Forward forward) {
        ToGroup request = forward.request();
        String name = request.group();
        Coordinator coordinator = coordinators.of(shard, name);
        GroupAuthorizer permit = new GroupAuthorizer(forward.caller(), request);
        permit.check(coordinator.register.stored());
        if (request instanceof Join join) {
            return context.catalog()
                    .requireFeed(join.feed())
                    .thenCompose(feed -> coordinators
                            .of(shards.led(shard.id()), name)
                            .join(join, feed, permit)
                            .thenCompose(joined -> onceFeedIsPast(shard, name, feed, joined)));
        }
        if (request instanceof Advance advance) {
            return feedOf(advance)
                    .thenCompose(feed -> advance(coordinators.of(shards.led(shard.id()), name), advance, feed, permit)
                            .thenCompose(saved -> onceFeedIsPast(shard, name, feed, saved))
                            .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.NOT_FOUND)
                                    ? losses.checkCommitWithoutGroup(shard, advance)
                                            .thenCompose(sound -> CompletableFuture.failedFuture(failure))
                                    : CompletableFuture.failedFuture(failure)));
        }
        if (request instanceof SeekGroup seek) {
            // The order of keys is checked against every hand-off, so this node must know of them all.
            CompletableFuture<?> current = seek.cursors().isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : context.catalog().refresh();
            return current.thenCompose(fresh -> losses.check(seek.given()))
                    .thenCompose(fresh -> seek(coordinators.of(shards.led(shard.id()), name), seek, permit));
        }
        if (request instanceof Sync sync) {
            GroupRecord group = coordinator.register.stored();
            if (sync.purpose() != Purpose.LEAVE
                    && group != null
                    && context.catalog().droppedTables().contains(group.feed().id())) {
                throw new BraidException(
                        ErrorCode.NOT_FOUND,
                        "Table '%s', which group '%s' reads, was dropped."
                                .formatted(group.feed().name(), name));
            }
            return coordinator
                    .sessions
                    .keepWhile(sync.member(), losses.check(coordinator, sync))
                    .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CURSOR_UNSAFE)
                            ? coordinator
                                    .onToldOfLoss(sync)
                                    .thenCompose(noted -> CompletableFuture.failedFuture(failure))
                            : CompletableFuture.failedFuture(failure))
                    .thenCompose(sound -> sync(coordinators.of(shards.led(shard.id()), name), sync));
        } else if (request instanceof DeclareGroup declare) {
            return learnOfAcceptance(coordinator.ticket())
                    .thenCompose(fresh -> declare(coordinators.of(shards.led(shard.id()), name), declare, permit));
        } else if (request instanceof SkipChange skip) {
            // The change may be of a stream that a resize has just made.
            return context.catalog()
                    .refresh()
                    .exceptionally(down -> null)
                    .thenCompose(fresh -> skip(coordinators.of(shards.led(shard.id()), name), skip, permit));
        } else if (request instanceof DropGroup drop) {
            return drop(coordinator, drop, permit);
        } else if (request instanceof SetGroupOwner set) {
            return setOwner(coordinator, set, permit);
        } else if (request instanceof GetGroupTicket) {
            return ticket(coordinator, permit);
        } else if (request instanceof KeepKafkaGroup) {
            return keepKafka(coordinator, permit);
        } else if (request instanceof ReadKafkaGroup) {
            return read(
                    coordinator,
                    permit,
                    group -> kafkaOf(group, name).writtenAt(Stamps.toMillis(coordinator.register.revision())));
        } else if (request instanceof WriteKafkaGroup write) {
            return writeKafka(coordinator, write, permit);
        }
        return show(coordinator, permit, forward.fromMemory());
    }

    private CompletableFuture<Synced> sync(Coordinator coordinator, Sync sync) {
        CompletableFuture<Synced> answer = coordinator.sync(sync);
        return sync.purpose() == Purpose.READ ? answer.thenCompose(synced -> pages.check(coordinator, synced)) : answer;
    }

    /** Holds back every answer of a new group until one request has got its feed's shards past it. */
    private <T> CompletableFuture<T> onceFeedIsPast(Shard shard, String name, Feed feed, T answer) {
        GroupRecord made =
                coordinators.of(shards.led(shard.id()), name).register.stored();
        if (made == null || !made.awaitsFeed()) {
            return CompletableFuture.completedFuture(answer);
        }
        return losses.closeFeed(shard, feed)
                .thenCompose(closed -> coordinators
                        .of(shards.led(shard.id()), name)
                        .register
                        .edit(group -> group != null && group.start().equals(made.start())
                                ? group.awaitingFeed(false)
                                : group))
                .thenApply(noted -> answer);
    }

    /** An operator may just have accepted new groups. While the catalog is down, the doubt stays. */
    private CompletableFuture<?> learnOfAcceptance(GroupTicket ticket) {
        return ticket.mayBeOfALostGroup()
                ? context.catalog().refresh().exceptionally(down -> null)
                : CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<GroupTicket> ticket(Coordinator coordinator, GroupAuthorizer permit) {
        CompletableFuture<?> current = coordinator.register.stored() == null
                ? learnOfAcceptance(coordinator.ticket())
                : CompletableFuture.completedFuture(null);
        return current.thenCompose(fresh -> {
            Coordinator present = coordinators.of(shards.led(coordinator.shard.id()), coordinator.name);
            return read(present, permit, group -> present.ticket());
        });
    }

    private CompletableFuture<Void> learnOf(int recoveries) {
        Catalog catalog = context.catalog();
        return recoveries > catalog.recoveries().size() ? catalog.refresh() : CompletableFuture.completedFuture(null);
    }

    /** A consumer can see a resize or a recovery before this node's copy of the catalog does. */
    private CompletableFuture<Feed> feedOf(Advance advance) {
        Catalog catalog = context.catalog();
        return learnOf(advance.recoveries())
                .thenCompose(fresh -> catalog.requireFeed(advance.feed()))
                .thenCompose(feed -> advance.done().stream()
                                .allMatch(done -> done.stream() < feed.homes().size())
                        ? CompletableFuture.completedFuture(feed)
                        : catalog.refresh().thenCompose(fresh -> catalog.requireFeed(advance.feed())));
    }

    private CompletableFuture<Checkpoints> advance(
            Coordinator coordinator, Advance advance, Feed feed, GroupAuthorizer permit) {
        return coordinator
                .edit(permit, group -> {
                    GroupRecord moved = Edits.advance(group, advance, feed, permit.owner());
                    coordinator.stops.requireNotStopped(group);
                    GroupRecord advanced = advance.forWorkers() ? moved : coordinator.stops.withOtherReaders(moved);
                    return group != null && advance.done().isEmpty()
                            ? advanced
                            : coordinator.ifInTime(advance.ticket(), group, advanced);
                })
                .thenApply(written -> {
                    GroupRecord group = Edits.existing(coordinator.register.stored(), advance.group());
                    coordinator.stops.requireNotStopped(group);
                    return new Checkpoints(
                            IntStream.range(0, group.seats().size())
                                    .mapToObj(group::checkpoint)
                                    .toList(),
                            group.trimmedThroughMillis(context.catalog().dates()),
                            Skips.changesToLeaveOut(group));
                });
    }

    private CompletableFuture<KafkaGroup> writeKafka(
            Coordinator coordinator, WriteKafkaGroup write, GroupAuthorizer permit) {
        List<KafkaGroup> written = new ArrayList<>();
        return coordinator
                .edit(permit, group -> {
                    GroupRecord next = Edits.writeKafka(
                            group,
                            write,
                            permit.owner(),
                            coordinator.shard.closedStamp(),
                            context.catalog().longestRetentionMillis(),
                            coordinator.stops);
                    permit.checkWrite(group, next);
                    written.add(next.kafka());
                    coordinator.kafkaWatch.onHeard();
                    return group == null ? coordinator.ifInTime(write.ticket(), null, next) : next;
                })
                .thenApply(done -> {
                    coordinator.stops.requireNotStopped(coordinator.register.stored());
                    return written.get(0);
                });
    }

    private static CompletableFuture<Done> keepKafka(Coordinator coordinator, GroupAuthorizer permit) {
        coordinator.kafkaWatch.onHeard();
        GroupRecord stored = coordinator.register.stored();
        return stored != null && KafkaWatch.hasMembers(stored) && !coordinator.stops.isStopped(stored)
                ? CompletableFuture.completedFuture(new Done())
                : read(coordinator, permit, group -> {
                    if (!KafkaWatch.hasMembers(group)) {
                        throw new BraidException(
                                ErrorCode.FENCED, "Group '" + coordinator.name + "' has lost its members.");
                    }
                    return new Done();
                });
    }

    private CompletableFuture<GroupStatus> seek(Coordinator coordinator, SeekGroup seek, GroupAuthorizer permit) {
        coordinator.register.allowReserve();
        return manage(coordinator, permit, group -> Seek.apply(group, seek, context.catalog()), (before, after) -> {
            boolean repeat =
                    seek.ticket().revision() != coordinator.register.revision() && Seek.isNoMove(before, after);
            if (seek.preview()) {
                return before;
            }
            coordinator.admitOnce(repeat ? coordinator.ticket() : seek.ticket());
            return repeat ? before : after;
        });
    }

    private CompletableFuture<GroupStatus> skip(Coordinator coordinator, SkipChange skip, GroupAuthorizer permit) {
        return manage(
                        coordinator,
                        permit,
                        group -> {
                            coordinator.stops.requireNotStopped(group);
                            return Skips.add(
                                    Edits.existing(group, skip.group()), skip.group(), skip.skip(), context.catalog());
                        },
                        (before, after) -> skip.preview() ? before : coordinator.ifInTime(skip.ticket(), before, after))
                .whenComplete((status, failure) -> coordinator.askForReports()); // The answers tell the workers.
    }

    private CompletableFuture<GroupStatus> declare(
            Coordinator coordinator, DeclareGroup declare, GroupAuthorizer permit) {
        return coordinator
                .edit(permit, group -> {
                    GroupRecord declared = Declaration.apply(group, declare, permit.owner(), coordinator);
                    permit.checkWrite(group, declared);
                    return coordinator.ifInTime(declare.ticket(), group, declared);
                })
                .thenApply(written ->
                        statusOf(coordinator, Edits.existing(coordinator.register.stored(), declare.group())));
    }

    private CompletableFuture<GroupStatus> drop(Coordinator coordinator, DropGroup drop, GroupAuthorizer permit) {
        return manage(coordinator, permit, group -> Edits.inactive(group, drop.group()), (before, after) -> {
            if (drop.preview()) {
                return before;
            }
            coordinator.admitOnce(drop.ticket());
            return null;
        });
    }

    private CompletableFuture<GroupStatus> setOwner(
            Coordinator coordinator, SetGroupOwner set, GroupAuthorizer permit) {
        Edits.checkName("owner", set.owner());
        return manage(
                coordinator,
                permit,
                group -> Edits.inactive(group, set.group()).withOwner(set.owner()),
                (before, after) -> {
                    if (!after.equals(before)) {
                        coordinator.admitOnce(set.ticket());
                    }
                    return after;
                });
    }

    private interface Outcome {
        @Nullable
        GroupRecord keep(GroupRecord before, GroupRecord shown);
    }

    /** Answers with the group as {@code shown} gives it, and stores what {@code outcome} picks. */
    private CompletableFuture<GroupStatus> manage(
            Coordinator coordinator,
            GroupAuthorizer permit,
            Function<@Nullable GroupRecord, GroupRecord> shown,
            Outcome outcome) {
        List<GroupStatus> status = new ArrayList<>();
        return coordinator
                .edit(permit, group -> {
                    GroupRecord result = shown.apply(group);
                    status.add(statusOf(coordinator, result));
                    return outcome.keep(Edits.existing(group, coordinator.name), result);
                })
                .thenApply(written -> status.get(0));
    }

    private CompletableFuture<GroupStatus> show(Coordinator coordinator, GroupAuthorizer permit, boolean fromMemory) {
        CompletableFuture<Void> reported = new CompletableFuture<>();
        coordinator.askForReports();
        context.loop().schedule(coordinator.isIdle() ? 0 : REPORT_MICROS, () -> reported.complete(null));
        return reported.thenCompose(done -> {
            Coordinator present = coordinators.of(shards.led(coordinator.shard.id()), coordinator.name);
            Function<@Nullable GroupRecord, GroupStatus> status =
                    group -> statusOf(present, Edits.existing(group, present.name));
            return fromMemory
                    ? CompletableFuture.completedFuture(status.apply(present.register.stored()))
                    : read(present, permit, status);
        });
    }

    private static <T> CompletableFuture<T> read(
            Coordinator coordinator, GroupAuthorizer permit, Function<@Nullable GroupRecord, T> reader) {
        return coordinator.register.edit(group -> group).thenApply(current -> {
            permit.check(coordinator.register.stored());
            return reader.apply(coordinator.register.stored());
        });
    }

    private GroupStatus statusOf(Coordinator coordinator, GroupRecord group) {
        return Statuses.of(coordinator.name, group, coordinator.reports, context.catalog());
    }

    private static KafkaGroup kafkaOf(@Nullable GroupRecord group, String name) {
        if (group == null) {
            return KafkaGroup.NONE;
        }
        Edits.checkKind(group, name, Kind.KAFKA);
        return group.kafka();
    }

    /** Seats are slow to decode, and needed only to tell whether a loss has stopped the group. */
    private GroupSummary summaryOf(Register register) {
        String name = GroupRegister.nameOf(register);
        if (context.catalog().losses().isEmpty()) {
            return GroupRecordSummary.decode(register).summary(name);
        }
        GroupRecord group = Records.decode(GroupRecord.class, Objects.requireNonNull(register.value()));
        return group.summary(name).withStopped(new StopRule(context.catalog(), name).isStopped(group));
    }

    private GroupList list(Shard shard) {
        return new GroupList(
                GroupRegister.allIn(shard).stream().map(this::summaryOf).toList(), 0);
    }
}
