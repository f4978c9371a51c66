"""Twenty HTTP clients keep sending bodies of 50,000 changes to a node of 256 MB for 25 s. After a 429 each waits as it is told to.

Control: one client does."""
from rig import *

c = Cluster(1, heap='256m').up(orders=4000)
body, end = changes(keys('k', 50_000)), now() + 25


def write(client):
    answers = []
    while now() < end:
        answers.append(c.call('/v1/tables/orders/changes', body)[0])
        if answers[-1] != 200:
            sleep(1)
    return answers


clients = together(write, range(1 if CONTROL else 20))
saved = sorted(answers.count(200) for answers in clients)
starved = sum(429 in answers and 200 not in answers for answers in clients)
verdict(starved > 0 and saved[-1] >= 5, f'{starved} clients were refused every time. The clients had these numbers of requests saved: {saved}')
