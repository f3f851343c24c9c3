# 19.4 Importing the package registers debug handlers

Status: open. Found by an independent tester (a model).

**Symptom.** A program that imports package `tailrace` and serves `http.DefaultServeMux` exposes `/debug/pprof/` and `/debug/vars`.

**Cause.** `internal/api` imports `net/http/pprof`, and Prometheus's client imports `expvar`. Both register handlers in `init`.

**Why it is open.** Own handlers would remove only the first, and so would leaving that import to the program, which would also break `EnablePprof`. The second stays as long as the package uses Prometheus's client. Neither was built.

**Workaround.** Serve an own `ServeMux`.

**Test.** The expected failure is `TestImportRegistersNoDefaultHandler`.
