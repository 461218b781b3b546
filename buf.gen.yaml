version: v2
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go]
    out: .
    opt: module=github.com/handoffdb/handoffdb
  - local: [go, run, google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2]
    out: .
    opt: module=github.com/handoffdb/handoffdb
  - local: [go, run, github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto]
    out: .
    opt:
      - module=github.com/handoffdb/handoffdb
      - features=marshal+unmarshal+unmarshal_unsafe+size
      # Without the feature of that name, pool only makes a decoder use the spare capacity of repeated fields.
      - pool=github.com/handoffdb/handoffdb/api.Commit
      - pool=github.com/handoffdb/handoffdb/api.Statement
      - pool=github.com/handoffdb/handoffdb/api.Outcome
      - pool=github.com/handoffdb/handoffdb/internal/protocol/logpb.TransactionRecord
