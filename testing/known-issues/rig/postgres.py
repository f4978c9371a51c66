"""A PostgreSQL on its usual port."""
import glob, shutil

from .base import *


class Postgres:
    def __init__(self):
        self.programs, data = max(glob.glob('/usr/lib/postgresql/*/bin/')), os.path.abspath('postgres')
        os.mkdir(data)
        shutil.chown(data, 'postgres')
        for program, *words in (['initdb', '--username=postgres', '--auth=trust', '--encoding=UTF8', '--no-sync'],
                                ['pg_ctl', 'start', '--wait', '-l', f'{data}/log', '-o', "-p 5432 -c wal_level=logical -c unix_socket_directories='' "
                                 '-c shared_memory_type=mmap -c dynamic_shared_memory_type=mmap']):
            sh('runuser', '-u', 'postgres', '--', self.programs + program, f'--pgdata={data}', *words, cwd=data)

    def sql(self, text, **more):
        return sh(self.programs + 'psql', '-h', '127.0.0.1', '-p', 5432, '-U', 'postgres', '-qAt', '-v', 'ON_ERROR_STOP=1', input=text, **more).stdout
