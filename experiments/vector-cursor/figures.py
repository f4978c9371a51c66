"""Prints the figures of one report that the comparison uses, and exits with 1 if a check failed."""
import json
import sys

name, path = sys.argv[1:]
with open(path) as file:
    report = json.load(file)
if not report["ok"]:
    sys.exit(f"{name}: FAILED: {report['violations'][:2]}")
cores = report["cores"]
pages = report["server_counters"]["merged_pages_total"]["measured_rise"] / report["measure_s"]
print(f"{name}: ok, cores {cores['servers']:.2f} + {cores['clients']:.2f},"
      f" {pages:.0f} pages/s, cursor {report['cursor_bytes_max']} B,"
      f" generator p99 {report['generators']['lateness_ms']['p99']:.0f} ms late")
for label, teams in report["teams"].items():
    if name != "faults":
        print(f"  {label}: p50 {teams['wait_ms']['p50']:.1f}, p99 {teams['wait_ms']['p99']:.1f} ms")
        continue
    # For each fault, the writes that were due while it lasted: the share that waited over 500 ms, and the longest wait.
    spans = []
    for event in report["events"]:
        first = int(event["at_s"])
        seconds = teams["wait_ms_by_second"][first:max(first + 1, round(event["finished_s"]))]
        stalled = sum(second["over_500_ms"] for second in seconds) / sum(second["count"] for second in seconds)
        spans.append(f"{event['do']} at {first}: {stalled:.1%}, {max(second['max'] for second in seconds):.0f} ms")
    print(f"  {label}: " + "; ".join(spans))
