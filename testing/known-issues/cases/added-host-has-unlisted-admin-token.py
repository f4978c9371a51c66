"""first.token has been put away when a host is added. The new one that this makes should end with `token revoke first`.

Control: first.token is still in its folder."""
from rig import *

c = Cluster(secure=True).up()
if not CONTROL:
    os.remove('security/first.token')
sh(BRAID, 'security', 'init', '--dir', 'security', '--hosts', 'localhost')
c.start(3, security=os.path.abspath('security/hosts/localhost'), advertise=f'localhost:{c.port(3)}')
need('node 3', lambda: len(c.status(0).get('nodes', [])) == 4)
as_first = {**os.environ, 'BRAID_TOKEN': Path('security/first.token').read_text().strip()}
c.cli('token', 'create', 'operator', '--admin', '*', '--out', 'operator.token', via=0)
c.cli('token', 'revoke', 'first', via=0, env={**os.environ, 'BRAID_TOKEN': Path('operator.token').read_text().strip()})
sleep(5)
made = sh(BRAID, 'token', 'create', 'another', '--admin', '*', '--out', 'another.token', '--server', f'localhost:{c.port(3)}', env=as_first, check=False)
assert not made.returncode or 'UNAUTHENTICATED' in made.stderr, made.stderr
verdict(not made.returncode, f'after the revocation, first.token {"is refused" if made.returncode else "still makes admin tokens"}')
