"""A PostgreSQL of the test's own, which a cluster follows as the source shop."""
import glob, json, shutil

from .base import *

BIN = max(glob.glob('/usr/lib/postgresql/*/bin'))
URL = 'postgresql://postgres@127.0.0.1/postgres'


def sql(statements, **more):
    return sh(f'{BIN}/psql', '-X', URL, '-c', statements, **more)


def follow(cluster, schema):
    """Starts the server, runs the statements, and returns once a source has copied the tables."""
    data = Path('postgres').absolute()
    data.mkdir()
    shutil.chown(data, 'postgres')
    as_owner = ['runuser', '-u', 'postgres', '--']
    sh(*as_owner, f'{BIN}/initdb', '--auth=trust', '--encoding=UTF8', '--no-locale', '--no-sync', data)
    sh(*as_owner, f'{BIN}/pg_ctl', 'start', '-D', data, '-l', data / 'log', '-o', "-c wal_level=logical -h 127.0.0.1 -k ''")
    sql(schema)
    cluster.cli('source', 'add', 'shop', '--postgres', URL)
    await_live(cluster, 'public.orders')


def await_live(cluster, table):
    need(table, lambda: any(it['table'] == table and it['state'] == 'live' for it in cluster.must('/v1/sources/shop')['captured']))


def rows(cluster, table):
    """Returns the values of a table's puts."""
    return [json.loads(change['value']) for change in cluster.read_all(f'shop.{table}') if change['value']]
