"""A page of another origin makes a group at `latest` with an image tag. The group's real consumer then misses history.

Control: the node has a loopback address, to which a browser says where a request comes from."""
from rig import *

c = Cluster(1, http_hosts='braid.test').up(orders=48)
c.put('orders', keys('k', 100))
os.mkdir('site')
Path('site/index.html').write_text(f'<img src="http://{"127.0.0.1" if CONTROL else "braid.test"}:7401/v1/feeds/orders/changes?group=billing&from=latest&wait=0s">')
site = Program('site', sys.executable, '-u', '-m', 'http.server', '--bind', '127.0.0.1', '--directory', 'site', 8080)
need('the site', lambda: site.lines('Serving'))
page = sh('chromium', '--headless', '--no-sandbox', '--disable-gpu', '--disable-background-networking', '--no-proxy-server', '--user-data-dir=browser',
          '--host-resolver-rules=MAP *.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1', '--dump-dom', 'http://other.test:8080/').stdout
assert '<img' in page, page
got = len(c.must('/v1/feeds/orders/changes?group=billing&from=earliest&until_now=true')['changes'])
verdict(got < 100, f"after the visit, billing's first consumer gets {got} of 100 changes from earliest")
