"""sweep.py RATE ACCOUNTS WARMUP_S ROUNDS VARIANT...: switches the knobs of one cluster every 4 s, and prints each variant's CPU time and latency."""
import collections, glob, os, re, statistics, subprocess, sys, tempfile, time
rate, accounts, warmup, rounds = map(int, sys.argv[1:5]); variants = sys.argv[5:]
DEFAULT = 'intervalUs=0 readUs=5000 steady=1 entryUs=0 ackMs=25 syncUs=0 applyUs=0 inlineUs=0 api=1'
directory = tempfile.mkdtemp(); knobs = directory + '/knobs'
def select(variant):
    values = dict(pair.split('=') for pair in (DEFAULT + ' ' + variant.replace(',', ' ')).split())
    open(knobs + '.new', 'w').write(' '.join(k + '=' + v for k, v in values.items())); os.rename(knobs + '.new', knobs)
select(variants[0])
environment = dict(os.environ, KNOBS=knobs, SAGALEDGER_AOT_CACHE='off', SAGALEDGER_JAVA_OPTIONS='-Xmx6g -Djava.io.tmpdir=' + directory)
bench = subprocess.Popen(f'bin/sagaledger bench --workload peak --check-fraction 0.0002 --output {directory}/r.json --rate {rate} --accounts {accounts} --warmup-s {warmup} --duration-s {4 * rounds * len(variants) + 1}'.split(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=environment)
def read_cpu():
    total = collections.Counter()
    children = [p for f in glob.glob(f'/proc/{bench.pid}/task/*/children') for p in open(f).read().split()]
    for pid in children + [bench.pid]:
        is_node = '--id' in open(f'/proc/{pid}/cmdline').read()
        for task in glob.glob(f'/proc/{pid}/task/*'):
            try: name = open(task + '/comm').read(); nanos = int(open(task + '/schedstat').read().split()[0])
            except OSError: continue
            kind = 'jit' if 'Compiler' in name else 'gen' if not is_node else 'cyc' if name.startswith(('cycle', 'worker')) else name[:3] if name.startswith(('api', 'wal')) else 'oth'
            total[task, kind] = nanos
    return total, time.time()
cpu = collections.defaultdict(lambda: collections.defaultdict(list)); latency = collections.defaultdict(list); tail = []
for line in bench.stdout:
    match = re.match(r' *(-?\d+) s .*terminal +([\d,]+) +p50 +(\w+) +p99 +(\w+).*read p99 +(\w+)', line)
    if not match:
        tail.append(line); continue
    second = int(match[1])
    if second < 0 or second > 4 * rounds * len(variants): continue
    variant = variants[(second - 1) // 4 % len(variants)]
    if second % 4 in (3, 0) and second: latency[variant].append([int(x.replace(',', '')) if x[0].isdigit() else 9999 for x in match.groups()[1:]])
    if second % 4 == 1: start = read_cpu()
    if second % 4 == 0:
        if second:
            end = read_cpu(); kinds = collections.Counter()
            for key, nanos in end[0].items(): kinds[key[1]] += (nanos - start[0].get(key, 0)) / 1e9 / (end[1] - start[1])
            kinds['sum'] = sum(v for k, v in kinds.items() if k != 'jit')
            for k, v in kinds.items(): cpu[variant][k].append(v)
        select(variants[second // 4 % len(variants)])
        if second == 4 * rounds * len(variants): break
print(''.join(l for l in tail if re.search('rror', l))[:400], end='')
for v in variants:
    print(v.replace('intervalUs', 'T'), '|', *(int(statistics.median(c)) for c in zip(*latency[v])), '|', *('%s %.2f' % (k, statistics.median(cpu[v][k])) for k in ('cyc', 'api', 'wal', 'oth', 'gen')), '|', *('%.1f' % x for x in cpu[v]['sum']))
sys.stdout.flush()
print(''.join(l for l in bench.stdout if re.search('CPU:|Disk:|violations|rror', l))[:300])
subprocess.run(['rm', '-rf', directory])
