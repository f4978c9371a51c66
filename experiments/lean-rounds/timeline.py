#!/usr/bin/env python3
"""Prints the steps of a commit, in microseconds, from the folder that timeline.patch fills. See README.md."""
import bisect, collections, glob, statistics, sys

PROPOSED, APPENDED, SYNC_BEGUN, SYNC_SEEN, ACKED, APPLYING, FLUSHED = 1, 4, 5, 9, 11, 12, 14
FOLLOWERS_STEPS = {"sync begun": SYNC_BEGUN, "worker awake": 6, "written": 7, "synced": 8, "loop awake": SYNC_SEEN}


class Node:
    def __init__(self, path):
        self.events = sorted(tuple(map(int, line.split())) for line in open(path))
        self.times, self.entries = collections.defaultdict(list), collections.defaultdict(list)
        for time, kind, shard, index in self.events:
            self.times[kind].append(time)
            self.entries[kind, shard].append((index, time))

    def next(self, kind, time):
        return self.times[kind][bisect.bisect_left(self.times[kind], time)]

    def reached(self, kind, shard, index):
        return next(time for each, time in self.entries[kind, shard] if each >= index)

    def saving(self, shard, index):
        times = [self.reached(APPENDED, shard, index)]
        for kind in FOLLOWERS_STEPS.values():
            times.append(self.next(kind, times[-1]))
        return times


nodes, steps = [Node(path) for path in glob.glob(sys.argv[1] + "/*")], collections.defaultdict(list)
for leader in nodes:
    for time, _, shard, index in [event for event in leader.events if event[1] == PROPOSED][20:-50:3]:
        try:
            followers = [node.saving(shard, index) for node in nodes if node is not leader and node.entries[APPENDED, shard]]
            times = [time, *min(followers, key=lambda each: each[-1]), leader.reached(ACKED, shard, index), leader.reached(APPLYING, shard, index)]
            times.append(leader.next(FLUSHED, times[-1]))
        except (IndexError, StopIteration, ValueError):
            continue  # The recording ended first.
        for name, before, after in zip(["received", *FOLLOWERS_STEPS, "acknowledged", "committed", "applied"], times, times[1:]):
            steps[name].append(after - before)
for name, all_micros in steps.items():
    print(f"{name}: mean {statistics.mean(all_micros):.0f}, p99 {sorted(all_micros)[len(all_micros) * 99 // 100]}")
