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
        # One rule for each row of the directory table in docs/architecture.md, which imports only the rows below it.
        member-layer:
          files: ["**/internal/member/**", "!$test"]
          list-mode: lax
          allow: [github.com/nilvane/tailrace/internal/ops/archive]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/ops
        ops-layer:
          files: ["**/internal/ops/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
        proxy-layer:
          files: ["**/internal/proxy/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
        api-layer:
          files: ["**/internal/api/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
        replica-layer:
          files: ["**/internal/replica/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
            - pkg: github.com/nilvane/tailrace/internal/api
        log-layer:
          files: ["**/internal/log/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
            - pkg: github.com/nilvane/tailrace/internal/api
            - pkg: github.com/nilvane/tailrace/internal/replica
        cluster-layer:
          files: ["**/internal/cluster/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
            - pkg: github.com/nilvane/tailrace/internal/api
            - pkg: github.com/nilvane/tailrace/internal/replica
            - pkg: github.com/nilvane/tailrace/internal/log
        state-layer:
          files: ["**/internal/state/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
            - pkg: github.com/nilvane/tailrace/internal/api
            - pkg: github.com/nilvane/tailrace/internal/replica
            - pkg: github.com/nilvane/tailrace/internal/log
            - pkg: github.com/nilvane/tailrace/internal/cluster
        objectstore-layer:
          files: ["**/internal/objectstore/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
            - pkg: github.com/nilvane/tailrace/internal/api
            - pkg: github.com/nilvane/tailrace/internal/replica
            - pkg: github.com/nilvane/tailrace/internal/log
            - pkg: github.com/nilvane/tailrace/internal/cluster
            - pkg: github.com/nilvane/tailrace/internal/state
        base-layer:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/dev
            - pkg: github.com/nilvane/tailrace/internal/proxy
            - pkg: github.com/nilvane/tailrace/internal/member
            - pkg: github.com/nilvane/tailrace/internal/ops
            - pkg: github.com/nilvane/tailrace/internal/api
            - pkg: github.com/nilvane/tailrace/internal/replica
            - pkg: github.com/nilvane/tailrace/internal/log
            - pkg: github.com/nilvane/tailrace/internal/cluster
            - pkg: github.com/nilvane/tailrace/internal/state
            - pkg: github.com/nilvane/tailrace/internal/objectstore
        back-ends-are-private:
          files: ["$all", "!**/internal/objectstore/{azure,backends,gcs,restbackend,s3}/**", "!**/internal/dev/devstore/**"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/objectstore/s3
              desc: open a store with backends.OpenStore, and use the interfaces of objectstore
            - pkg: github.com/nilvane/tailrace/internal/objectstore/azure
            - pkg: github.com/nilvane/tailrace/internal/objectstore/gcs
            - pkg: github.com/nilvane/tailrace/internal/objectstore/restbackend
        sdks-stay-in-back-ends:
          files: ["$all", "!$test", "!**/internal/objectstore/{azure,gcs,restbackend,s3}/**"]
          deny:
            - pkg: github.com/Azure/azure-sdk-for-go/sdk/azidentity
            - pkg: golang.org/x/oauth2/google
            - pkg: github.com/aws/aws-sdk-go-v2/service/
            - pkg: github.com/aws/smithy-go
            - pkg: github.com/nilvane/tailrace/internal/objectstore/storehttp
        back-ends-make-one-attempt:
          files: ["**/internal/objectstore/**", "!$test", "!**/internal/objectstore/{selftest,storetest}/**"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/objectstore/retry
              desc: a hidden retry would report the caller's own PUT as a lost race
        stores-are-injected:
          files: ["**/internal/{api,cluster,log,member,ops,proxy,replica,state}/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/objectstore/backends
              desc: only the commands, the library and the development tools open a store
        # Only package recovery connects restore and maintenance.
        datadir-layer:
          files: ["**/internal/replica/datadir/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/objectstore/retry
            - pkg: github.com/nilvane/tailrace/internal/log/logstore
            - pkg: github.com/nilvane/tailrace/internal/replica
        audit-layer:
          files: ["**/internal/replica/audit/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/replica/restore
            - pkg: github.com/nilvane/tailrace/internal/replica/maintenance
        restore-layer:
          files: ["**/internal/replica/restore/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/replica/maintenance
        maintenance-layer:
          files: ["**/internal/replica/maintenance/**", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/replica/restore
        log-is-opaque:
          files: ["**/internal/log/**"]
          deny:
            - pkg: go.etcd.io/
              desc: the log orders opaque records
            - pkg: github.com/nilvane/tailrace/internal/state$
              desc: replica joins the log to the state
        logformat-does-no-io:
          files: ["**/internal/log/logformat/**"]
          list-mode: lax
          allow: [github.com/nilvane/tailrace/internal/base/codec]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/
        logstore-is-below-its-users:
          files: ["**/internal/log/logstore/**", "!$test"]
          list-mode: lax
          allow: [github.com/nilvane/tailrace/internal/log/logformat, github.com/nilvane/tailrace/internal/log/logstore/mirror]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/log
        integrity-does-no-io:
          files: ["**/internal/log/integrity/**", "!$test"]
          list-mode: strict
          allow: [cmp, errors, fmt, log/slog, maps, math, slices, time, github.com/nilvane/tailrace/internal/log/logformat]
        state-is-pure:
          files: ["**/internal/state/**"]
          deny:
            - pkg: github.com/nilvane/tailrace/internal/log$
              desc: replica joins the log to the state
            - pkg: github.com/nilvane/tailrace/internal/objectstore
              desc: apply is a pure function of the log
            - pkg: github.com/nilvane/tailrace/internal/base/scheduler$
              desc: apply is a pure function of the log
        public-client:
          files: ["**/client/*.go", "!$test"]
          deny:
            - pkg: github.com/nilvane/tailrace/
              desc: programs that use the client do not link the server
        product:
          files: ["**/internal/**", "**/cmd/tailrace*/*.go", "**/client/*.go", "!$test", "!**/internal/{testing,state/command/commandtest,objectstore/storetest}/**"]
          deny:
            - pkg: go.etcd.io/etcd/server/
            - pkg: go.etcd.io/raft/
            - pkg: github.com/nilvane/tailrace/internal/state/command/commandtest
            - pkg: github.com/nilvane/tailrace/internal/objectstore/storetest
            - pkg: github.com/nilvane/tailrace/internal/testing
            - pkg: github.com/nilvane/tailrace/tests/
            - pkg: github.com/anishathalye/porcupine
            - pkg: github.com/stretchr/testify
            - pkg: pgregory.net/rapid
            - pkg: testing
    # All but the last pattern apply only to the packages that the simulation runs: see the exclusion rules.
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
        - pattern: ^logformat\.(FormatKey|ParseKey|KeyPrefix|DecodeEntry)$
          msg: access the log through package logstore, and use FormatName in messages
        - pattern: ^command\.(\w*Feature\w+|Settings\.FeatureVersion)$
          msg: use a named rule of state/rules.go
  exclusions:
    presets:
      - std-error-handling
    rules:
      - { linters: [forbidigo], text: use a named rule, path-except: '^internal/state/[^/]+$' }
      - { linters: [forbidigo], text: use a named rule, path: '^internal/state/(rules|migrations)\.go$' }
      - linters: [forbidigo]
        text: through package logstore
        path: ^(internal/(log/logformat|log/logstore|testing)|tests)/
      # It decodes entries from peers.
      - { linters: [forbidigo], text: logformat\.DecodeEntry, path: ^internal/log/relay\.go$ }
      - linters: [forbidigo]
        text: use of .(time|context|rand|os|vfs)\.
        path-except: ^internal/(base/(codec|keyrange|localfs)|log/(integrity/|logformat/|logstore/|logstore/mirror/|pacing/|probing/|retention/|topology/)?[^/]+$|objectstore/(retry|storeclock)/|replica|state|testing/simulation)
      - linters: [forbidigo]
        path: _test\.go$|^internal/testing/simulation/(mutate|simulate)/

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
