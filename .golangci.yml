version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        # One rule for each row of the package table in docs/architecture.md: only the rows
        # above it, cmd and tests import its packages. A new package starts in the last row.
        layer-1:
          files:
            - &internal "**/internal/**"
            - "!$test"
            - &not-harness "!**/internal/{history,simulation,test*,command/commandtest}/**"
          deny:
            - pkg: github.com/nilvane/tailrace/internal/member$
            - pkg: github.com/nilvane/tailrace/internal/devcluster$
            - pkg: github.com/nilvane/tailrace/internal/inspect$
            - pkg: github.com/nilvane/tailrace/internal/migrate$
            - pkg: github.com/nilvane/tailrace/internal/etcdsnapshot$
            - pkg: github.com/nilvane/tailrace/internal/workload$
        layer-2:
          files:
            - *internal
            - "!$test"
            - *not-harness
            - &not-layer-1 "!**/internal/{member,devcluster,inspect,migrate,etcdsnapshot,workload}/*.go"
          deny:
            - pkg: github.com/nilvane/tailrace/internal/etcdapi$
            - pkg: github.com/nilvane/tailrace/internal/peer$
            - pkg: github.com/nilvane/tailrace/internal/devstore$
        layer-3:
          files:
            - *internal
            - "!$test"
            - *not-harness
            - *not-layer-1
            - &not-layer-2 "!**/internal/{etcdapi,peer,devstore}/*.go"
          deny:
            - pkg: github.com/nilvane/tailrace/internal/replica$
            - pkg: github.com/nilvane/tailrace/internal/watch$
            - pkg: github.com/nilvane/tailrace/internal/backup$
            - pkg: github.com/nilvane/tailrace/internal/grpcserver$
            - pkg: github.com/nilvane/tailrace/internal/etcdapi/
        layer-4:
          files:
            - *internal
            - "!$test"
            - *not-harness
            - *not-layer-1
            - *not-layer-2
            - &not-layer-3 "!**/internal/{replica,watch,backup,grpcserver,etcdapi/*}/*.go"
          deny:
            - pkg: github.com/nilvane/tailrace/internal/recovery$
            - pkg: github.com/nilvane/tailrace/internal/lease$
        layer-5:
          files:
            - *internal
            - "!$test"
            - *not-harness
            - *not-layer-1
            - *not-layer-2
            - *not-layer-3
            - &not-layer-4 "!**/internal/{recovery,lease}/*.go"
          deny:
            - pkg: github.com/nilvane/tailrace/internal/state$
            - pkg: github.com/nilvane/tailrace/internal/checkpoint$
            - pkg: github.com/nilvane/tailrace/internal/retention$
            - pkg: github.com/nilvane/tailrace/internal/registry$
            - pkg: github.com/nilvane/tailrace/internal/cluster$
        layer-6:
          files:
            - *internal
            - "!$test"
            - *not-harness
            - *not-layer-1
            - *not-layer-2
            - *not-layer-3
            - *not-layer-4
            - &not-layer-5 "!**/internal/{state,checkpoint,retention,registry,cluster}/*.go"
          deny:
            - pkg: github.com/nilvane/tailrace/internal/sharedlog$
            - pkg: github.com/nilvane/tailrace/internal/command$
            - pkg: github.com/nilvane/tailrace/internal/mvcc$
        layer-7:
          files:
            - *internal
            - "!$test"
            - *not-harness
            - *not-layer-1
            - *not-layer-2
            - *not-layer-3
            - *not-layer-4
            - *not-layer-5
            - &not-layer-6 "!**/internal/{sharedlog,command,mvcc}/*.go"
          deny:
            - pkg: github.com/nilvane/tailrace/internal/auth$
            - pkg: github.com/nilvane/tailrace/internal/checkpoint/catalog$
            - pkg: github.com/nilvane/tailrace/internal/retry$
        layer-8:
          files:
            - *internal
            - "!$test"
            - *not-harness
            - *not-layer-1
            - *not-layer-2
            - *not-layer-3
            - *not-layer-4
            - *not-layer-5
            - *not-layer-6
            - "!**/internal/{auth,checkpoint/catalog,retry}/*.go"
          deny:
            - pkg: github.com/nilvane/tailrace/internal/objectstore$
            - pkg: github.com/nilvane/tailrace/internal/scheduler$
            - pkg: github.com/nilvane/tailrace/internal/codec$
            - pkg: github.com/nilvane/tailrace/internal/keyrange$
            - pkg: github.com/nilvane/tailrace/internal/latency$
            - pkg: github.com/nilvane/tailrace/internal/localfs$
            - pkg: github.com/nilvane/tailrace/internal/netpoll$
        log-is-opaque:
          files: ["**/internal/sharedlog/**"]
          deny:
            - pkg: go.etcd.io/
              desc: the log orders opaque records
            - pkg: github.com/nilvane/tailrace/internal/state$
              desc: replica joins the log to the state
        state-is-pure:
          files: ["**/internal/{state,command,auth,mvcc,checkpoint/catalog}/**"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/sharedlog$
              desc: replica joins the log to the state
            - pkg: github.com/nilvane/tailrace/internal/objectstore$
              desc: apply is a pure function of the log
            - pkg: github.com/nilvane/tailrace/internal/scheduler$
              desc: apply is a pure function of the log
        public-client:
          files: ["**/client/*.go", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/
              desc: programs that use the client do not link the server
        product:
          files: [*internal, "**/cmd/tailrace/*.go", "**/client/*.go", "!$test", *not-harness]
          deny:
            - pkg: go.etcd.io/etcd/server/
            - pkg: go.etcd.io/raft/
            - pkg: github.com/nilvane/tailrace/internal/command/commandtest
            - pkg: github.com/nilvane/tailrace/internal/history
            - pkg: github.com/nilvane/tailrace/internal/simulation
            - pkg: github.com/nilvane/tailrace/internal/test
            - pkg: github.com/nilvane/tailrace/tests/
            - pkg: github.com/anishathalye/porcupine
            - pkg: github.com/stretchr/testify
            - pkg: pgregory.net/rapid
            - pkg: testing
    # Applies only to the packages that the simulation runs: see the exclusion rules.
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: take the time from a scheduler.Scheduler
        - pattern: ^context\.(With(Cancel|Timeout|Deadline)(Cause)?|AfterFunc)$
          msg: derive contexts through a scheduler.Scheduler
        - pattern: ^rand\.(N|U?[Ii]nt\w*|\w*Float(32|64)|Perm|Shuffle|Read|Reader|Text)$
          msg: draw random numbers from a scheduler.Scheduler
        - pattern: ^os\.(Create|Open|Read|Write|Mkdir|Remove|Rename|Stat|Lstat|Link|Symlink|Truncate|Ch|Copy|DirFS).*$|^vfs\.Default$
          msg: access files through the injected vfs.FS
  exclusions:
    presets:
      - std-error-handling
    rules:
      - linters: [forbidigo]
        path-except: ^internal/(auth|checkpoint|codec|command|keyrange|lease|localfs|mvcc|recovery|registry|replica|retention|retry|sharedlog|simulation|state)/
      - linters: [forbidigo]
        path: _test\.go$|^internal/simulation/(mutate|simulate)/

formatters:
  enable:
    - gofmt
    - goimports

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  build-tags:
    - clients
  allow-parallel-runners: true
