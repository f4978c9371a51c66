package braid.cli;

import static braid.cli.FormatList.SINCE;
import static braid.cli.FormatList.VERSION;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Compares a {@link FormatList} with that of an earlier release, fact by fact: each field in its place, each tag and each name. */
final class FormatChanges {
    private static final Pattern TYPE = Pattern.compile("(record|enum|choice) (\\S+): ?(.*)");

    private FormatChanges() {}

    static int versionOf(Collection<String> list) {
        return list.stream()
                .filter(line -> line.startsWith(VERSION))
                .mapToInt(line -> Integer.parseInt(line.substring(VERSION.length())))
                .findAny()
                .orElseThrow();
    }

    /** Returns the facts that a release had and the present list lacks. */
    static List<String> lost(Collection<String> released, Collection<String> present) {
        Set<String> kept = factsIn(present).collect(toSet());
        return factsIn(released).filter(fact -> !kept.contains(fact)).toList();
    }

    /** Returns the new facts that a release could meet. The parts of a new type are reached only through a fact that names it. */
    static List<String> unguarded(Collection<String> released, Collection<String> present) {
        Set<String> known = factsIn(released).collect(toSet());
        Set<String> types = known.stream().map(FormatChanges::firstWordOf).collect(toSet());
        int before = versionOf(released);
        int now = versionOf(present);
        return factsIn(present)
                .filter(fact -> !known.contains(fact))
                .filter(fact -> Character.isLowerCase(fact.charAt(0)) || types.contains(firstWordOf(fact)))
                .filter(fact -> sinceIn(fact) <= before || sinceIn(fact) > now)
                .toList();
    }

    private static Stream<String> factsIn(Collection<String> list) {
        return list.stream().filter(line -> !line.startsWith(VERSION)).flatMap(line -> factsIn(line).stream());
    }

    /** A line about a type has a fact for each part. Any other is one fact. */
    private static List<String> factsIn(String line) {
        Matcher type = TYPE.matcher(line);
        if (!type.matches()) {
            return List.of(line);
        }
        String kind = type.group(1);
        String name = type.group(2);
        List<String> parts =
                type.group(3).isEmpty() ? List.of() : List.of(type.group(3).split(", ", -1));
        List<String> facts = new ArrayList<>();
        facts.add(name + (kind.equals("enum") ? " if absent: " + parts.get(0).replaceFirst(" .*", "") : " " + kind));
        for (int place = 0; place < parts.size(); place++) {
            String part = parts.get(place);
            facts.add(
                    switch (kind) {
                        case "record" -> "%s field %02d: %s".formatted(name, place, part);
                        case "enum" -> name + " = " + part;
                        default -> name + " tag " + part.replaceFirst(" ", ": ");
                    });
        }
        return facts;
    }

    private static String firstWordOf(String fact) {
        return fact.substring(0, fact.indexOf(' '));
    }

    private static int sinceIn(String fact) {
        return fact.matches(".*" + SINCE + "\\d+") ? Integer.parseInt(fact.substring(fact.lastIndexOf(' ') + 1)) : 0;
    }
}
