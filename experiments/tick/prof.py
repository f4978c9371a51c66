#!/usr/bin/env python3
"""Prints the call tree of Braid's own methods in some folded profiles: THREAD_PATTERN LEAST_PERCENT FILE..."""
import collections, re, sys

tree, total = collections.Counter(), 0
for name in sys.argv[3:]:
    for line in open(name):
        stack, count = line.rsplit(" ", 1)
        thread, *frames = stack.split(";")
        if re.search(sys.argv[1], thread):
            own = [re.sub(r".*/", "", frame) for frame in frames if re.match(r"braid/|.*(epollWait|eventFdWrite|Unsafe.unpark|timerFd)", frame)
                   and not re.search(r"lambda|Lambda|NettyLoop|Format[.$]|Formats\$|Futures|Dispatcher\.|Bridged|Mailbox|Link[.$]|Records", frame)]
            total += int(count)
            for depth in range(len(own)):
                tree[tuple(own[:depth + 1])] += int(count)
print("samples", total)
for path in sorted(tree):
    only_child = len(path) > 1 and tree[path] > 0.93 * tree[path[:-1]]
    if 100 * tree[path] / total >= float(sys.argv[2]) and not only_child:
        print(f"{len(path)} {path[-1][:34]} {100 * tree[path] / total:.1f}")
