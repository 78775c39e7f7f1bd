version: "2"
run:
  tests: true
  allow-parallel-runners: true
linters:
  default: standard
  enable: [copyloopvar, errorlint, intrange, misspell, nolintlint, unconvert]
  settings:
    errcheck:
      exclude-functions:
        - crypto/rand.Read # documented never to fail
    staticcheck:
      dot-import-whitelist: [kestrel.example/skein/internal/nodetest]
  exclusions:
    presets: [std-error-handling]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
