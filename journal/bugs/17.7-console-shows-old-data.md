# 17.7 The console shows old or false data as current

Status: fixed. Found by an independent model's check of 0.4.

**Cause.** Only the overview refreshed, with a timeout of 30 s, and no view had a date.

| Symptom | Fix |
|---|---|
| A hung member stays green; Locks and Clients keep old data | Each view shows its age. The page asks for `/version` every 2 s, and warns after 3 s without an answer. |
| Show keeps a key's old value | It loads the value again, with its revision and lease |
| A chart draws a line through an outage | Samples over 12 s apart are not joined |
| The text `\xff` equals the byte | A backslash that looks like an escape is escaped |
| A page that was loaded in an outage stays empty | It tries again |
| An expired token gives a bare form; TTLs look exact | A reason; "at least" |
| Back leaves an open key's view, and a new login forgets the key | An open key has its own entry in the browser's history. The entry holds only a random number. |
| A restarted member shows a lag of the whole log | By reading, its record has position 0 until its database is open. The column is empty then; no test covers that. |
| The operator grant alone lists no keys | By design; monitoring.md says so |

**Tests.** `TestConsoleInChromium` in `tests/clients`, which pauses a member.
