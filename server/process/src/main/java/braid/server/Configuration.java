package braid.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A node's settings, each checked as it is read. Its file has lines of {@code name = value}, and comments that start with
 * {@code #}. Unlike in {@link java.util.Properties}, a repeated name is an error, and errors name a line.
 */
public final class Configuration {
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    /** Comes with text that is pasted from a web page. */
    private static final String NO_BREAK_SPACE = "\u00A0";
    /** What decoding leaves for a byte of another encoding. */
    private static final String UNDECODABLE = "\uFFFD";

    /** A name with its equals sign, a quote, the value, and perhaps a comment. */
    private static final Pattern QUOTED = Pattern.compile("([^#=]*=)\\s*([\"'])((?:(?!\\2).)*+)\\2\\s*(?:#.*)?");

    /** A value, and the number of its line if it is from the file. */
    private record Line(int number, String value) {}

    private final @Nullable Path file;
    private final Map<String, Line> lines = new LinkedHashMap<>();

    private Configuration(@Nullable Path file) {
        this.file = file;
    }

    /** Reads a file, or throws a {@link BraidException} that names the line and the cause. */
    public static Configuration read(Path file) {
        return parse(file, linesOf(file));
    }

    /** Like {@link #read}, for a file that has these lines. */
    public static Configuration parse(Path file, List<String> text) {
        Configuration configuration = new Configuration(file);
        for (int i = 0; i < text.size(); i++) {
            int number = i + 1;
            at(file + ", line " + number, () -> configuration.add(number, text.get(number - 1)));
        }
        return configuration;
    }

    /** Reads the file if there is one, then the environment, then arguments such as {@code id=3}. A later source wins. */
    public static Configuration gather(@Nullable Path file, Map<String, String> environment, List<String> arguments) {
        Configuration configuration = file == null ? new Configuration(null) : read(file);
        new TreeMap<>(environment).forEach((variable, value) -> {
            if (variable.startsWith(Setting.VARIABLE_PREFIX)) {
                at(variable, () -> configuration.override(named(variable, Setting::variable), value));
            }
        });
        Set<String> given = new HashSet<>();
        for (String argument : arguments) {
            at("--set " + argument, () -> {
                String[] parts = argument.split("=", 2);
                if (parts.length < 2) {
                    throw Values.invalid("Expected NAME=VALUE.");
                } else if (!given.add(parts[0].strip())) {
                    throw Values.invalid(parts[0] + " is given twice. Keep one of the two.");
                }
                configuration.override(named(parts[0].strip(), Setting::name), parts[1]);
            });
        }
        return configuration;
    }

    public <T> Optional<T> get(Setting<T> setting) {
        return Optional.ofNullable(lines.get(setting.name())).map(Line::value).map(setting.parser());
    }

    public <T> T require(Setting<T> setting) {
        String remedy = file != null
                ? "Add the line '" + setting.name() + " = ...'"
                : "Give --set " + setting.name() + "=..., or " + setting.variable() + ", or a file with --config";
        return get(setting).orElseThrow(() -> invalid(remedy + "; it is required."));
    }

    /** Returns each setting's name and value as they are written, in the order of the file. */
    public Map<String, String> text() {
        Map<String, String> text = new LinkedHashMap<>();
        lines.forEach((name, line) -> text.put(name, line.value));
        return text;
    }

    /** Returns a setting's path. A relative one in the file starts at the file's own folder. */
    public Path resolve(Path path) {
        return (file == null ? path : file.toAbsolutePath().resolveSibling(path)).normalize();
    }

    /** Returns an error about the settings as a whole. */
    public BraidException invalid(String message) {
        boolean allInFile = file != null && lines.values().stream().allMatch(line -> line.number > 0);
        return Values.invalid(allInFile ? file + ": " + message : message);
    }

    private static void at(String place, Runnable reading) {
        try {
            reading.run();
        } catch (BraidException bad) {
            throw new BraidException(bad.code(), place + ": " + bad.getMessage());
        }
    }

    /** Takes a value from outside the file. It has no comment or quotes, and as a path starts at the working folder. */
    private void override(Setting<?> setting, String text) {
        String value = text.strip();
        if (value.isEmpty()) {
            throw Values.invalid(setting.name() + " has no value. Give one, or leave it out.");
        } else if (value.matches("[\"'].*")) {
            throw Values.invalid("The quotes in " + value + " would become part of the value. Leave them out.");
        }
        requireReplaced(value);
        Object parsed = setting.parser().apply(value);
        lines.put(
                setting.name(),
                new Line(0, parsed instanceof Path path ? path.toAbsolutePath().toString() : value));
    }

    private void add(int number, String text) {
        String whole =
                text.replace(BYTE_ORDER_MARK, "").replace(NO_BREAK_SPACE, " ").strip();
        Matcher quoted = QUOTED.matcher(whole);
        String line = quoted.matches()
                ? quoted.group(1) + quoted.group(3)
                : whole.replaceFirst("(^|\\s)#.*", "").strip();
        if (line.isEmpty()) {
            return;
        }
        if (line.contains(UNDECODABLE)) {
            throw Values.invalid("The file is not UTF-8 text. Save it as UTF-8.");
        }
        int equals = line.indexOf('=');
        if (equals < 0) {
            throw Values.invalid("Expected 'name = value', or a comment that starts with #.");
        }
        Setting<?> setting = named(line.substring(0, equals).strip(), Setting::name);
        String value = quoted.matches()
                ? quoted.group(3)
                : checkedBare(line.substring(equals + 1).strip());
        if (value.isEmpty()) {
            throw Values.invalid(setting.name() + " has no value. Give one, or remove the line.");
        }
        Object unused = setting.parser().apply(value);
        requireReplaced(value);
        Line earlier = lines.put(setting.name(), new Line(number, value));
        if (earlier != null) {
            throw Values.invalid(setting.name() + " is also set on line " + earlier.number + ". Keep one of the two.");
        }
    }

    private static void requireReplaced(String value) {
        if (value.matches(".*\\$[({].*|\\$[A-Za-z_]\\w*")) {
            throw Values.invalid("The variable in '" + value + "' has not been replaced by its value.");
        }
    }

    /** Refuses the syntax of other formats, which would silently become part of a path or a zone. */
    private static String checkedBare(String value) {
        String remedy = " If it belongs to the value, put the value in quotes.";
        if (value.matches("[\"'`“”„‘’«»].*|.*[\"'`“”‘’«»]")) {
            throw Values.invalid("The quotes in " + value + " are not a pair of plain ones around the whole value.");
        } else if (value.matches("[=>].*")) {
            throw Values.invalid("Expected one '=' between the name and the value.");
        } else if (value.matches(".*(;\\s|\\s;|\\s//|#\\s|\\s--\\s).*")) {
            throw Values.invalid("'" + value + "' seems to hold a comment, but a comment starts with ' #'." + remedy);
        } else if (value.matches(".*[;,\\\\]")) {
            throw Values.invalid("'" + value + "' ends with '" + value.charAt(value.length() - 1) + "'." + remedy);
        }
        return value;
    }

    private static Setting<?> named(String name, Function<Setting<?>, String> naming) {
        List<String> names = Settings.ALL.stream().map(naming).toList();
        if (names.contains(name)) {
            return Settings.ALL.get(names.indexOf(name));
        }
        String remedy = Spelling.nearest(name, names)
                .map(nearest -> "Did you mean '" + nearest + "'?")
                .orElse("The settings are " + names + ".");
        throw Values.invalid("There is no setting '" + name + "'. " + remedy);
    }

    private static List<String> linesOf(Path file) {
        try {
            return new String(Files.readAllBytes(file), UTF_8).lines().toList();
        } catch (NoSuchFileException e) {
            throw new BraidException(ErrorCode.NOT_FOUND, "There is no configuration file " + file + ".");
        } catch (IOException e) {
            throw Values.invalid("Cannot read " + file + ": " + e);
        }
    }
}
