"""A salvage with '--outdated skip --doubtful save' must not set a key back.
The shard ends after the lost writes, and its successor has newer ones. --control makes no move."""
from rig import *
how='none' if CONTROL else 'ended'
c=Cluster(5,apart=True,cluster_shards=2,**({} if CONTROL else {'cluster_moves':'true'})).up(); c.table('t',24); K=keys('k',40); c.put('t',K,'first')
def cli(*a,via=None): r=c.cli(*a,via=via,check=False); say('$',*a,'->',r.returncode,(r.stdout+r.stderr).strip()[:420]); return r
shards=lambda:json.loads(c.cli('shard','list','--json').stdout)['shards']
all_=shards(); s=[x for x in all_ if x['state']=='open'][-1]; say([(x['shard'],x['state'],x['replicas']) for x in all_])
reps=s['replicas']; alone=min(reps); dead=[x for x in reps if x!=alone]; rest=[x for x in range(5) if x not in reps]; c.put('t',K,'second'); sleep(1)
c.cut(alone); sleep(3); c.put('t',K,'lost',via=rest[0])
if how=='ended': cli('shard','move',s['shard'],'--nodes',','.join(map(str,rest+[dead[0]])),via=rest[0]); c.put('t',K,'newest',via=rest[0])
c.kill(*dead); c.heal(alone); c.recover(); c.start(*dead); c.wait()
if how!='ended': c.put('t',K,'newest')
state=lambda:{x['key']:x['value'] for x in c.read_all('t')}; before=state(); say('before',set(before.values()))
fs=need('lost files',lambda:c.files(dead[0],f'lost.{s["shard"]}.')); Path('s.jsonl').write_text(sh(BRAID,'node','salvage',*fs,'--table','t').stdout); say(len(open('s.jsonl').readlines()),'lines')
cli('put','t','--file','s.jsonl'); r=cli('put','t','--file','s.jsonl','--outdated','skip','--doubtful','save')
back=[k for k,v in state().items() if v!='newest' and before[k]=='newest']; verdict(bool(back),f'{len(back)} of 40 keys were set back from an acknowledged newer value; put exited with {r.returncode}')
