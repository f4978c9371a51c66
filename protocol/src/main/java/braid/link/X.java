package braid.link;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Throwaway switches. X_MODES lists modes, which take turns each two seconds from the time in the file X_ZERO. */
public final class X {
    private static final String[] MODES = System.getenv().getOrDefault("X_MODES", "").split(";");
    private static volatile Map<String, Long> mode = parse(MODES[0]);
 static { for (String m : MODES) parse(m); }

    static {
        if (MODES.length > 1) {
            Thread thread = new Thread(X::follow, "x");
            thread.setDaemon(true);
            thread.start();
        }
    }

    public static long get(String name, long otherwise) {
        Long value = mode.get(name);
        return value == null ? otherwise : value;
    }

    public static boolean on(String name) {
        return mode.containsKey(name);
    }

    private static Map<String, Long> parse(String text) {
        Map<String, Long> parsed = new HashMap<>();
        for (String word : (System.getenv().getOrDefault("X_ALL", "") + "," + text).split(",")) {
            String[] sides = word.split("=");
            parsed.put(sides[0].intern(), sides.length > 1 ? Long.parseLong(sides[1]) : 1);
        }
        return parsed;
    }

    private static void follow() {
        try {
            Path file = Path.of(System.getenv("X_ZERO"));
            while (!Files.exists(file) || Files.size(file) == 0) {
                Thread.sleep(200);
            }
            long zero = Long.parseLong(Files.readString(file)) - 20;
 long slice = 1000 * Long.parseLong(System.getenv("X_SLICE"));
            while (true) {
                long since = System.currentTimeMillis() - zero;
                mode = parse(MODES[Math.floorMod(Math.floorDiv(since, slice), MODES.length)]);
                Thread.sleep(slice - Math.floorMod(since, slice));
            }
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }
}
