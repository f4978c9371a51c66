import sys,subprocess,collections,re
f=sys.argv[1]; pat=sys.argv[2] if len(sys.argv)>2 else ''
t=subprocess.run(['jfr','print','--events','jdk.ExecutionSample,jdk.NativeMethodSample','--stack-depth','40',f],capture_output=True,text=True).stdout
th=collections.Counter(); inc=collections.defaultdict(collections.Counter)
for ev in t.split('\n}\n'):
    m=re.search(r'sampledThread = "([^"]*)"',ev)
    if not m or 'epollWait' in ev or 'EPoll.wait' in ev: continue
    n=re.sub(r'-?\d+','',m.group(1)); th[n]+=1
    for fr in set(re.findall(r'^\s+(braid[\w.$]+)\(',ev,re.M)): inc[n][fr]+=1
for n,c in th.most_common(5):
    print('==',n,c)
    for fr,k in inc[n].most_common(int(sys.argv[2]) if len(sys.argv)>2 else 25): print('  ',k,fr)
