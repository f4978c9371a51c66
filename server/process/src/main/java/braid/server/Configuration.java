package braid.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A configuration file: lines of {@code name = value}, and comments that start with {@code #}. Every line is checked
 * when the file is read. Unlike in {@link java.util.Properties}, a repeated name is an error, and errors name a line.
 */
public final class Configuration {
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    /** Comes with text that is pasted from a web page. */
    private static final String NO_BREAK_SPACE = "\u00A0";
    /** What decoding leaves for a byte of another encoding. */
    private static final String UNDECODABLE = "\uFFFD";

    /** A name with its equals sign, a quote, the value, and perhaps a comment. */
    private static final Pattern QUOTED = Pattern.compile("([^#=]*=)\\s*([\"'])((?:(?!\\2).)*+)\\2\\s*(?:#.*)?");

    private record Line(int number, String value) {}

    private final Path file;
    private final Map<String, Line> lines = new LinkedHashMap<>();

    private Configuration(Path file) {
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
            try {
                configuration.add(i + 1, text.get(i));
            } catch (BraidException bad) {
                throw new BraidException(bad.code(), file + ", line " + (i + 1) + ": " + bad.getMessage());
            }
        }
        return configuration;
    }

    public <T> Optional<T> get(Setting<T> setting) {
        return Optional.ofNullable(lines.get(setting.name())).map(Line::value).map(setting.parser());
    }

    public <T> T require(Setting<T> setting) {
        return get(setting).orElseThrow(() -> invalid("Add the line '" + setting.name() + " = ...'; it is required."));
    }

    /** Returns each setting's name and value as they are written, in the order of the file. */
    public Map<String, String> text() {
        Map<String, String> text = new LinkedHashMap<>();
        lines.forEach((name, line) -> text.put(name, line.value));
        return text;
    }

    /** Returns a path of the file, in which relative ones start at the file's own folder. */
    public Path resolve(Path path) {
        return file.toAbsolutePath().resolveSibling(path).normalize();
    }

    /** Returns an error about the file as a whole. */
    public BraidException invalid(String message) {
        return Values.invalid(file + ": " + message);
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
        Setting<?> setting = named(line.substring(0, equals).strip());
        String value = quoted.matches()
                ? quoted.group(3)
                : checkedBare(line.substring(equals + 1).strip());
        if (value.isEmpty()) {
            throw Values.invalid(setting.name() + " has no value. Give one, or remove the line.");
        }
        Object unused = setting.parser().apply(value);
        Line earlier = lines.put(setting.name(), new Line(number, value));
        if (earlier != null) {
            throw Values.invalid(setting.name() + " is also set on line " + earlier.number + ". Keep one of the two.");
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

    private static Setting<?> named(String name) {
        List<String> names = Settings.ALL.stream().map(Setting::name).toList();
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
