"""A Java consumer works for 6.5 s after each poll. Each of four partitions gets five records a second.

Control: it works for 3 s."""
from rig import *
from rig import kafka

c = Cluster().up()
c.table('orders', 4096, streams=4)
sender = kafka.producer(c)


def trickle():
    while True:
        kafka.outcomes(sender, 'orders', [{'value': 'v', 'partition': number} for number in range(4)])
        sleep(.2)


background(trickle)
output = java('SlowConsumer.java', c.kafka(), 3000 if CONTROL else 6500, 9, classpath=jars('kafka')).result(200)
polls = [json.loads(line[5:]) for line in output if line.startswith('poll ')][1:]
longest = max(len(run) for number in range(4) for run in ''.join('x' if poll[number] else '0' for poll in polls).split('x'))
verdict(longest >= 3, f'a partition that had records waiting gave none in {longest} polls in a row: {polls}')
