package braid.simulation.check;

/** How a broken promise is reported. */
final class Promises {
    private Promises() {}

    static void require(boolean kept, String otherwise, Object... evidence) {
        if (!kept) {
            StringBuilder message = new StringBuilder(otherwise);
            for (Object item : evidence) {
                message.append("\n    ").append(item);
            }
            throw new AssertionError(message.toString());
        }
    }
}
