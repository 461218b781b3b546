# Feeds through the gateway, in Java and to Kafka

**The gateway** streams what the Go reader yields. Unary pages with a cursor were rejected: each would look up the feed and start a reader on
all partitions again, and a large transaction has no cursor inside it. A stream holds 8 MiB, so a gateway serves 16.

**Java** calls a consumer instead of returning a stream. After a change of gateways the events since the last cursor arrive again, and
an interface with `discardStagedEvents` cannot be implemented without handling that.

**Kafka** gets one record per change, since a transaction may exceed any message size. The cursor is a record in a compacted topic. The offsets of
a consumer group were rejected, because they expire after a week and the sink would then repeat the feed. Reading that topic "to its end"
is not enough: another sink's open transaction holds back the last stable offset, and hides the cursor. A sink therefore commits a marker and reads up to it.

Only franz-go's in-process fake was available as a broker. Throughput, TLS and SASL were not tried.
