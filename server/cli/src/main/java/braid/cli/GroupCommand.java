package braid.cli;

import braid.client.Admin;
import braid.client.BraidClient;
import braid.client.Groups;
import braid.json.Declarations;
import braid.json.GroupView;
import braid.json.SeekView;
import braid.json.Starts;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.View;
import braid.model.Words;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "group",
        description = "List consumer groups, show their lag, move them or drop them.",
        footer = "  braid group show search",
        subcommands = {
            GroupCommand.ListAll.class,
            GroupCommand.Show.class,
            GroupCommand.Declare.class,
            GroupCommand.Seek.class,
            GroupSkipCommand.class,
            GroupCommand.Resume.class,
            GroupCommand.SetOwner.class,
            GroupCommand.Drop.class,
            GroupCommand.AcceptNew.class
        })
final class GroupCommand {
    /** Returns the line that follows a list of groups which may be incomplete. */
    static String noteIf(boolean groupsHidden) {
        return groupsHidden ? "\nThis token does not see the groups of other owners, which may be concerned too." : "";
    }

    @Command(name = "list", description = "List the groups.", footer = "  braid group list")
    static final class ListAll extends ClientCommand {
        @Override
        void run(BraidClient client) {
            List<GroupView.Summary> groups = client.await(client.groups().list()).stream()
                    .map(GroupView.Summary::of)
                    .toList();
            List<List<?>> rows = new ArrayList<>();
            groups.forEach(group -> rows.add(List.of(
                    group.name(),
                    String.join(",", group.feeds()),
                    group.kind(),
                    group.workers().size())));
            output().print(
                            Map.of("groups", groups),
                            groups.isEmpty()
                                    ? "There are no groups. One is made when its first worker joins."
                                    : Output.table(List.of("GROUP", "FEED", "KIND", "WORKERS"), rows));
        }
    }

    @Command(
            name = "show",
            description =
                    "Show who holds each stream of a group, its lag in changes and in time, and what it waits for.",
            footer = "  braid group show search")
    static final class Show extends ClientCommand {
        @Parameters(paramLabel = "GROUP", description = "The group's name.")
        String name = "";

        @Override
        void run(BraidClient client) {
            GroupView group = GroupView.of(client.await(client.groups().show(name)));
            List<List<?>> rows = new ArrayList<>();
            for (GroupView.Stream stream : group.streams()) {
                if (!stream.retired() || !Objects.equals(stream.lagChanges(), 0L)) {
                    String worker = Objects.requireNonNullElse(stream.worker(), "-");
                    rows.add(List.of(
                            label(group, stream),
                            worker,
                            count(stream.lagChanges()),
                            age(stream.lagMs()),
                            note(stream)));
                }
            }
            output().print(
                            group,
                            headline(group) + trimNotice(group) + "\n\n"
                                    + Output.table(List.of("STREAM", "WORKER", "LAG", "AGE", ""), rows)
                                    + skipsOf(group));
        }
    }

    @Command(
            name = "declare",
            description = {
                "Say where a Kafka group starts in a topic, before its consumers come to it.",
                "It then misses and repeats nothing before its first commit."
            },
            footer = {
                "  braid group declare billing --feed orders --start latest",
                "  braid group declare dashboard --start client"
            })
    static final class Declare extends ClientCommand {
        @Parameters(paramLabel = "GROUP", description = "The group's name.")
        String name = "";

        @Option(names = "--feed", paramLabel = "FEED", description = "The topic.")
        @Nullable
        String feed;

        @Option(
                names = "--start",
                required = true,
                paramLabel = "START",
                description =
                        "earliest, latest, a time or an age. Or client: in all topics, auto.offset.reset decides wherever the group has not committed.")
        String start = "";

        @Override
        void run(BraidClient client) {
            GroupView group = client.await(Declarations.run(client.groups(), name, feed, start));
            output().print(
                            group,
                            feed == null
                                    ? "Group '" + name + "' starts where its consumers say."
                                    : headline(group) + trimNotice(group));
        }
    }

    @Command(
            name = "seek",
            description = {
                "Move a group, or one of its streams, back or forward. Its workers must be stopped.",
                "A stream's cursor moves only that stream, to just after the cursor's change.",
                "To pass over one change and no other, use 'braid group skip'.",
                "Without --force it only shows what would change."
            },
            footer = {
                "  braid group seek search --to 2h",
                "  braid group seek search --to latest --stream 3 --force",
                "  braid group seek search --to CURSOR --force",
                "  braid group seek billing --stream 3 --offset 1042 --force"
            })
    static final class Seek extends ClientCommand {
        @Parameters(paramLabel = "GROUP", description = "The group's name.")
        String name = "";

        @Option(names = "--to", paramLabel = "START", description = "One of " + Starts.CHOICES + ".")
        @Nullable
        String to;

        @Option(
                names = "--offset",
                paramLabel = "N",
                description = "Instead of --to, the next offset that a Kafka group reads.")
        @Nullable
        Long offset;

        @Option(names = "--stream", paramLabel = "N", description = "Move only this stream, or Kafka partition.")
        @Nullable
        Integer stream;

        @Option(names = "--feed", paramLabel = "FEED", description = "Move a Kafka group only in this topic.")
        @Nullable
        String feed;

        @Option(names = "--force", description = "Do it.")
        boolean force;

        @Override
        void run(BraidClient client) {
            SeekView seek = client.await(
                    SeekView.run(client.groups(), name, SeekView.options(to, offset, stream, feed), force));
            GroupView before = seek.before();
            GroupView after = seek.after();
            List<List<?>> rows = new ArrayList<>();
            for (GroupView.Stream moved : after.streams()) {
                // A Kafka group has only the streams in which it has committed.
                String was = before.streams().stream()
                        .filter(old ->
                                old.stream() == moved.stream() && old.feed().equals(moved.feed()))
                        .map(old -> count(old.lagChanges()))
                        .findFirst()
                        .orElse("-");
                rows.add(List.of(label(after, moved), was, count(moved.lagChanges()), note(moved)));
            }
            if (after.streams().stream().noneMatch(moved -> moved.stream() == View.WHOLE_FEED)) {
                rows.add(List.of("all", count(before.lagChanges()), count(after.lagChanges()), ""));
            }
            String verdict =
                    force ? "Moved group '" + name + "'." : "Nothing has changed. Add --force to move the group.";
            if (seek.passedOver() > 0) {
                verdict =
                        "This passes over at least %s that the group has not processed. To pass only one, use 'braid group skip'.\n%s"
                                .formatted(Words.count(seek.passedOver(), "change"), verdict);
            }
            output().print(
                            seek,
                            Output.table(List.of("STREAM", "LAG BEFORE", "LAG AFTER", ""), rows) + trimNotice(after)
                                    + "\n" + verdict);
        }
    }

    @Command(
            name = "resume",
            description = {
                "Let groups that a restore or a forced recovery has stopped go on from their checkpoints.",
                "First check their copies, which may hold changes that the cluster has lost.",
                "Without --force it only lists them."
            },
            footer = {"  braid group resume", "  braid group resume search billing --force"})
    static final class Resume extends ClientCommand {
        record Resumed(boolean applied, List<String> groups) {}

        @Parameters(paramLabel = "GROUP", description = "The groups' names. Default: all that are stopped.")
        List<String> names = new ArrayList<>();

        @Option(names = "--force", description = "Do it.")
        boolean force;

        @Override
        void run(BraidClient client) {
            Groups groups = client.groups();
            List<GroupSummary> chosen = names.isEmpty()
                    ? client.await(groups.list())
                    : names.stream()
                            .map(name -> client.await(groups.show(name)).group())
                            .toList();
            List<String> stopped = chosen.stream()
                    .filter(group -> group.stopped() || (!names.isEmpty() && group.kind() == Kind.OWN_CURSORS))
                    .map(GroupSummary::name)
                    .toList();
            String note = noteIf(names.isEmpty() && client.await(client.admin().areGroupsHidden()));
            if (stopped.isEmpty()) {
                output().print(
                                new Resumed(force, stopped),
                                (names.isEmpty() ? "No group is stopped." : "None of these is stopped.") + note);
            } else if (force) {
                resume(
                        client,
                        stopped,
                        chosen.stream()
                                .anyMatch(group -> group.kind() == Kind.OWN_CURSORS && stopped.contains(group.name())));
            } else {
                output().print(
                                new Resumed(false, stopped),
                                "These groups may have processed changes that are lost:\n  "
                                        + String.join("\n  ", stopped) + note
                                        + "\nNothing has changed. Check their copies, repeat any seek or drop that was lost, then add --force."
                                        + "\nA source's repair deletes no row that Braid has lost. Empty a copy of a source's tables, and use 'braid group seek --to snapshot'.");
            }
        }

        /** One group's refusal keeps no other stopped. */
        private void resume(BraidClient client, List<String> stopped, boolean anyHasOwnCursors) {
            List<String> resumed = new ArrayList<>();
            StringBuilder refusals = new StringBuilder();
            ErrorCode code = null;
            for (String name : stopped) {
                try {
                    client.await(client.groups().resume(name));
                    resumed.add(name);
                } catch (BraidException refusal) {
                    code = refusal.code();
                    refusals.append("\n  ")
                            .append(name)
                            .append(": ")
                            .append(
                                    code == ErrorCode.CURSOR_UNSAFE
                                            ? "A checkpoint of it is lost. Move it with 'braid group seek'."
                                            : refusal.getMessage());
                }
            }
            output().print(
                            new Resumed(true, resumed),
                            "Resumed " + Words.count(resumed.size(), "group") + "."
                                    + (anyHasOwnCursors
                                            ? " A worker whose own cursor was lost is still refused; 'braid doctor' then names the remedy."
                                            : ""));
            if (code != null) {
                throw new BraidException(code, "These groups are still stopped:" + refusals);
            }
        }
    }

    @Command(
            name = "set",
            description = "Give a group to the tokens of an owner. Its workers must be stopped.",
            footer = "  braid group set billing --owner finance")
    static final class SetOwner extends ClientCommand {
        @Parameters(paramLabel = "GROUP", description = "The group's name.")
        String name = "";

        @Option(names = "--owner", required = true, description = "The owner, as 'braid token list' shows it.")
        String owner = "";

        @Option(names = "--force", description = "Do it though the owner has no token yet.")
        boolean force;

        @Override
        void run(BraidClient client) {
            if (!force
                    && client.await(client.tokens().list()).stream()
                            .noneMatch(
                                    token -> !token.revoked() && token.owner().equals(owner))) {
                throw new BraidException(
                        ErrorCode.NOT_FOUND,
                        "No token has the owner '%s'; see 'braid token list'. If its token comes later, add --force."
                                .formatted(owner));
            }
            GroupView group = GroupView.of(client.await(client.groups().setOwner(name, owner)));
            output().print(group, "Group '%s' belongs to '%s'.".formatted(name, owner));
        }
    }

    @Command(
            name = "drop",
            description = {
                "Forget a group and its checkpoints. Its workers must be stopped.",
                "Without --force it only shows what would go."
            },
            footer = "  braid group drop search --force")
    static final class Drop extends ClientCommand {
        record Dropped(boolean applied, GroupView group) {}

        @Parameters(paramLabel = "GROUP", description = "The group's name.")
        String name = "";

        @Option(names = "--force", description = "Do it.")
        boolean force;

        @Override
        void run(BraidClient client) {
            Groups groups = client.groups();
            GroupView group = GroupView.of(client.await(force ? groups.drop(name) : groups.previewDrop(name)));
            String verdict = force ? "Dropped it." : "Nothing has changed. Add --force to drop it and its checkpoints.";
            output().print(new Dropped(force, group), headline(group) + "\n" + verdict);
        }
    }

    @Command(
            name = "accept-new",
            description = {
                "After a restore or a forced recovery, take groups that the cluster does not know for new ones again.",
                "First see that 'braid group list' has all of yours. A lost one that returns later is told nothing.",
                "Without --force it only shows where groups may be lost."
            },
            footer = {"  braid group accept-new --force", "  braid group accept-new --lost billing --new trial --force"
            })
    static final class AcceptNew extends ClientCommand {
        record Accepted(boolean applied, List<Integer> shards, List<String> refused) {}

        @Option(
                names = "--lost",
                paramLabel = "GROUP",
                description =
                        "A refused Kafka group that was in use before the loss. It starts at its oldest records. May be repeated.")
        List<String> lost = new ArrayList<>();

        @Option(
                names = "--new",
                paramLabel = "GROUP",
                description = "A refused Kafka group that is new. It starts where its consumers ask. May be repeated.")
        List<String> fresh = new ArrayList<>();

        @Option(names = "--force", description = "Do it.")
        boolean force;

        @Override
        void run(BraidClient client) {
            Admin admin = client.admin();
            List<String> refused = client.await(admin.doubtedGroups());
            List<Integer> shards = client.await(
                            force ? admin.acceptNewGroups(lost, fresh) : admin.previewAcceptNewGroups())
                    .shards();
            String verdict = force
                    ? "Groups that are not known now count as new."
                    : "Nothing has changed. Add --force once 'braid group list' has all of yours.";
            String state = shards.isEmpty()
                    ? "No group is in doubt."
                    : "A restore or a recovery may have lost groups of %s.\n%s"
                            .formatted(Words.shards(shards), verdict);
            String toName = force || refused.isEmpty()
                    ? ""
                    : "\nThese Kafka groups were refused, so name each with --lost or --new: "
                            + String.join(", ", refused) + ".";
            output().print(new Accepted(force, shards, refused), state + toName);
        }
    }

    private static String headline(GroupView group) {
        Long changes = group.lagChanges();
        return "Group '%s' reads %s. Workers: %d. Lag: %s, the oldest %s."
                .formatted(
                        group.name(),
                        String.join(", ", group.feeds()),
                        group.workers().size(),
                        changes == null ? "? changes" : Words.count(changes, "change"),
                        age(group.lagMs()));
    }

    /** Returns a further line if the group reads from an earliest that lacks changes. */
    private static String trimNotice(GroupView group) {
        String through = group.trimmedThrough();
        return through == null ? "" : "\n" + TailCommand.trimNotice(String.join("' or '", group.feeds()), through);
    }

    /** Returns a further line for each pending skip. */
    private static String skipsOf(GroupView group) {
        StringBuilder lines = new StringBuilder();
        for (GroupView.PendingSkip skip : group.skips()) {
            lines.append("\nIt skips ")
                    .append(
                            skip.cursor() != null
                                    ? "the change " + skip.cursor()
                                    : "offset %d of %s/%d".formatted(skip.offset(), skip.feed(), skip.stream()))
                    .append(skip.deadLetters() == null ? "." : ", which has a copy in '" + skip.deadLetters() + "'.");
        }
        return lines.toString();
    }

    private static String label(GroupView group, GroupView.Stream stream) {
        return (group.feeds().equals(List.of(stream.feed())) ? "" : stream.feed() + "/")
                + (stream.stream() == View.WHOLE_FEED ? "all" : stream.stream());
    }

    private static String note(GroupView.Stream stream) {
        GroupView.Waiting waiting = stream.waiting();
        if (waiting != null) {
            return "waits for streams " + waiting.forStreams() + " to reach the hand-off of " + waiting.handOff();
        }
        return Objects.requireNonNullElse(stream.problem(), stream.retired() ? "retired" : "");
    }

    private static String count(@Nullable Long changes) {
        return changes == null ? "?" : String.format(Locale.ROOT, "%,d", changes);
    }

    private static String age(@Nullable Long millis) {
        if (millis == null) {
            return "?";
        }
        long seconds = millis / 1000;
        if (seconds < 60) {
            return String.format(Locale.ROOT, "%.1fs", millis / 1000.0);
        }
        long minutes = seconds / 60;
        return minutes < 60 ? minutes + "m" + seconds % 60 + "s" : minutes / 60 + "h" + minutes % 60 + "m";
    }
}
