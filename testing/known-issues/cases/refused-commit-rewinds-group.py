"""A tool that has committed in a feed commits again on its connection, after the feed was made anew and its group has moved on.

Control: it takes a new connection."""
from rig import *
from rig import kafka

c = Cluster(1).up(orders=1)
c.put('orders', keys('k', 30))
create = lambda: c.cli('feed', 'create', 'changes', '--tables', 'orders', '--streams', 1)
client = lambda: kafka.consumer(c, group_id='billing')
commit = lambda by, offset: by.commit(offsets=[kafka.TopicPartition('changes', 0, offset)], asynchronous=False)
create()
tool, other = client(), client()
commit(tool, 5)
c.cli('feed', 'drop', 'changes')
create()
sleep(2)
commit(other, 20)
try:
    commit(client() if CONTROL else tool, 21)
    expected = 21
except kafka.KafkaException:
    expected = 20
stored = other.committed([kafka.TopicPartition('changes', 0)], 30)[0].offset
verdict(stored != expected, f'the group was at 20, a commit of 21 was {"accepted" if expected == 21 else "refused"}, and it is now at {stored}')
