package braid.json;

import braid.protocol.MonitorProtocol.Finding;
import java.util.Locale;

/** One of the doctor's findings as JSON. */
public record FindingView(String severity, String code, String subject, String cause, String remedy) {
    public static FindingView of(Finding finding) {
        return new FindingView(
                finding.severity().name().toLowerCase(Locale.ROOT),
                finding.ailment().name(),
                finding.subject(),
                finding.cause(),
                finding.remedy());
    }
}
