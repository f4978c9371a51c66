package braid.host;
public final class X {
    public static volatile String v = "";
    static {
        Thread t = new Thread(() -> { while (true) { try { v = java.nio.file.Files.readString(java.nio.file.Path.of("/tmp/faults/variant")); } catch (Exception e) {} java.util.concurrent.locks.LockSupport.parkNanos(200_000_000); } });
        t.setDaemon(true); t.start();
    }
    public static int of(char c, int usual) { String s = v; int i = s.indexOf(c); return i < 0 ? usual : s.charAt(i + 1) - '0'; }
}
