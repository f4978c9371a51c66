"""late-copy.py URLS FILE FEED: keeps the rows of Debezium's tables in an SQLite file, from a snapshot on."""
import http.client, json, random, sqlite3, sys, time, urllib.error, urllib.request

urls, file, feed = sys.argv[1:]
db = sqlite3.connect(file)
db.executescript("""
    create table if not exists rows (topic, key, row, primary key (topic, key));
    create table if not exists place as select 'snapshot' as cursor""")
while True:
    cursor, = db.execute("select cursor from place").fetchone()
    try:
        page = json.load(urllib.request.urlopen(f"{random.choice(urls.split(','))}/v1/feeds/{feed}/changes?from={cursor}", timeout=60))
    except (OSError, http.client.HTTPException) as failure:
        if isinstance(failure, urllib.error.HTTPError) and "Retry-After" not in failure.headers:
            sys.exit(failure.read().decode())
        time.sleep(0.2)
        continue
    for change in page["changes"]:
        event = json.loads(change["value"] or "{}")
        if change["key"] is None:
            sys.exit(f"{change['table']} was truncated, or has no primary key.")
        elif event.get("after") is None:
            db.execute("delete from rows where topic = ? and key = ?", (change["table"], change["key"]))
        else:
            db.execute("replace into rows values (?, ?, ?)", (change["table"], change["key"], json.dumps(event["after"])))
    db.execute("update place set cursor = ?", (page["cursor"],))
    db.commit()
