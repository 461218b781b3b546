version: "2"
linters:
  enable: [errorlint, misspell, unconvert, nolintlint]
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
