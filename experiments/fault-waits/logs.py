import sys,re,glob,datetime
ev=[]
for f in glob.glob(sys.argv[1]+'/node*/node.log'):
    n=re.search(r'node(\d+)/',f).group(1)
    for l in open(f):
        try: t=datetime.datetime.fromisoformat(l.split()[0].replace('Z','+00:00')).timestamp()
        except Exception: continue
        for pat,out in [(r'JAM(>.*)','J%s'),(r'This node is slow.*?others. (.{12})','SLOW(%s)'),(r'Leading shard()','L%s'),(r'Leading the cat()','Lc%s'),(r'catching up from the check()','cp%s'),(r'could not copy()','nocp%s'),(r'has caught up()','up%s'),(r'Lost touch with node (\d+)','x%s'),(r'no longer slow()','ok%s')]:
            m=re.search(pat,l)
            if m: ev.append((t,n,out%m.group(1)))
ev.sort()
t0=min(t for t,n,e in ev if e[0]=='x' and t>ev[0][0]+12)-1.2
last={};out=[]
for t,n,e in ev:
    if t<t0 or (e[0]=='x' and (t-t0-1)%12<3.9): continue
    if t-last.get((n,e),0)>0.7: out.append('%.1f:%s%s'%(t-t0,n,e))
    last[(n,e)]=t
print(' '.join(out)[:int(sys.argv[2])])
