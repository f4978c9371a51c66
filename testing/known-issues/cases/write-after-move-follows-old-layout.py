"""One node's clock is 3 s ahead, and the catalog's leader pauses during a move. Writes are sent after the move has returned.

Control: nobody pauses."""
import random, threading
from rig import *

c = Cluster()
c.set_clock(1, 3)
c.up().table('orders', 120, streams=2)
end, moves = now() + 80, 0
while now() < end and moves < 30:
    status = need('all leaders to be back', lambda: (status := c.status(2)).get('healthy') and status)
    leader, giver = next(shard['leader'] for shard in status['shards'] if shard['shard'] < 0), moves % 2
    pause = threading.Timer(random.uniform(.004, .04), c.resume if CONTROL else c.pause, [leader])
    pause.start()
    moved = c.call('/v1/feeds/orders/move', {'from': giver, 'to': 1 - giver, 'percent': 100}, 2)[0] == 200
    c.call('/v1/tables/orders/changes', changes(keys(f'move{moves}-', 100)), 2)
    pause.join()
    c.resume(leader)
    if moved and (wrong := c.cli('tail', 'orders', '--stream', giver, '--until-now', '--json', via=2).stdout.count(f'"key":"move{moves}-')):
        verdict(True, f'{wrong} of 100 writes that were sent after the move are in the stream that gave all its partitions away')
    moves += 1
verdict(False, f'after each of {moves} moves, every write followed the new layout')
