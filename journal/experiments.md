# The experiments' patches

A patch in [experiments/](../experiments) is a design that was built and lost. The code has moved on since, so check out the commit below, and run `git apply` with the patch.
`git apply --check` has passed for each. Where an experiment's README names another commit, that is the one that was measured.

| Patch | Applies to | Entry |
| --- | --- | --- |
| [answers-in-turns/answers-in-turns.patch](../experiments/answers-in-turns/answers-in-turns.patch) | `9d380670` | [gathering](gathering.md) |
| [direct-subscriptions/direct.patch](../experiments/direct-subscriptions/direct.patch) | `867a5e72` | [merging](merging.md) |
| [fault-waits/fairer-uplink.patch](../experiments/fault-waits/fairer-uplink.patch) | `f49659ca` | [failures-at-peak](failures-at-peak.md), [narrow-links](narrow-links.md) |
| [fault-waits/quicker-greetings.patch](../experiments/fault-waits/quicker-greetings.patch) | `ca71c4c0` | [failures-at-peak](failures-at-peak.md), [narrow-links](narrow-links.md) |
| [fixed-batching/fixed.patch](../experiments/fixed-batching/fixed.patch) | `867a5e72` | [merging](merging.md) |
| [kafka-fixed-leaders/fixed-leaders.patch](../experiments/kafka-fixed-leaders/fixed-leaders.patch) | `2a4e626c` | [kafka-brokers](kafka-brokers.md) |
| [one-leader/placement.patch](../experiments/one-leader/placement.patch) | `346e7c6a` | [one-leader](one-leader.md) |
| [paced-pages/paced-pages.patch](../experiments/paced-pages/paced-pages.patch) | `dc56f293` | [next-page](next-page.md) |
| [read-path/switches.patch](../experiments/read-path/switches.patch) | `36ec7410` | [one-frame](one-frame.md) |
| [read-path/wait-for-busy-shards.patch](../experiments/read-path/wait-for-busy-shards.patch) | `36ec7410` | [one-frame](one-frame.md) |
| [thread-local-encoding/scratch.patch](../experiments/thread-local-encoding/scratch.patch) | `29aa2088` | [fast-clients](fast-clients.md) |
| [timetable/every-stop.patch](../experiments/timetable/every-stop.patch) | `92cdd270` | [timetable](timetable.md) |
| [transport/dial-off-loop.patch](../experiments/transport/dial-off-loop.patch) | `a83187b7` | [copies](copies.md), [tls-records](tls-records.md) |
| [transport/uncached-history.patch](../experiments/transport/uncached-history.patch) | `a83187b7` | [copies](copies.md), [tls-records](tls-records.md) |
| [vector-cursor/close-early.patch](../experiments/vector-cursor/close-early.patch) | `83141eb1` | [merging](merging.md) |
| [vector-cursor/stalls.patch](../experiments/vector-cursor/stalls.patch) | `83141eb1` | [merging](merging.md) |
| [vector-cursor/vector.patch](../experiments/vector-cursor/vector.patch) | `68c8843f` | [merging](merging.md) |
| [wait/switches.patch](../experiments/wait/switches.patch) | `48fcd08b` | [the-tail](the-tail.md) |
