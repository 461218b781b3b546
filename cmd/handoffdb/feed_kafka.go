package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/feedclient"
	"github.com/handoffdb/handoffdb/internal/kafkasink"
)

func newFeedKafkaCommand() *cobra.Command {
	var (
		readFlags       feedReadFlags
		connectionFlags kafkaFlags
		config          = kafkasink.Config{EncodeChange: encodeKafkaRecord}
	)
	command := &cobra.Command{
		Use:   "kafka NAME",
		Short: "Copy a feed's changes to a Kafka topic, exactly once",
		Long: `Write one JSON record for each change, keyed by the row's key, and wait for further ones. The cursor is
committed in the same Kafka transaction, so the same command continues after any failure.
Consumers must use isolation.level=read_committed.`,
		Example: `  handoffdb feed kafka --cluster D accounts --brokers kafka1:9092 --topic accounts`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, err := readFlags.parseOptions(command)
			if err != nil {
				return err
			}
			if config.Connection, err = connectionFlags.listOptions(); err != nil {
				return err
			}
			config.Start, config.End, config.Timeout = options.Start, options.End, requestTimeout
			if err := runConnected(command, admin.Connect, func(ctx context.Context, cluster *admin.Admin) (err error) {
				config.Feed, err = feedclient.GetFeed(ctx, cluster.GetRouter(), arguments[0])
				return err
			}); err != nil {
				return err
			}
			return runConnected(command, client.Connect, func(_ context.Context, database *client.Client) error {
				sink, err := kafkasink.Open(command.Context(), config)
				if err != nil {
					return err
				}
				defer sink.Close()
				options.Cursor = sink.Cursor
				err = sink.CopyEvents(command.Context(), readFeedWithTimeout(command.Context(), database, arguments[0], options))
				if errors.Is(err, client.ErrFeedExpired) || errors.Is(err, client.ErrFeedInterrupted) {
					return fmt.Errorf("%w; topic %q cannot continue without a gap, so use a new --topic with --initial-scan", err, config.Topic)
				}
				return err
			})
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&connectionFlags.brokers, "brokers", nil, "comma-separated `addresses` (host:port) of Kafka brokers")
	flags.BoolVar(&connectionFlags.usesTLS, "kafka-tls", false, "connect to the brokers with TLS, trusting the system's authorities or SSL_CERT_FILE")
	flags.StringVar(&connectionFlags.mechanism, "kafka-sasl", "", "`mechanism` for "+kafkaUserVariable+" and "+kafkaPasswordVariable+": plain, scram-sha-256 or scram-sha-512")
	flags.StringVar(&config.Topic, "topic", "", "existing `topic` for the changes")
	flags.StringVar(&config.CursorTopic, "cursor-topic", "handoffdb-cursors", "compacted `topic` of one partition for the cursors; created if absent")
	flags.Int32Var(&config.MaxBatchBytes, "max-message-bytes", kafkasink.DefaultMaxBatchBytes, "size limit of a record or batch, at most the topic's max.message.bytes")
	cobra.CheckErr(cmp.Or(command.MarkFlagRequired("brokers"), command.MarkFlagRequired("topic")))
	return readFlags.addFlags(command)
}

const kafkaUserVariable, kafkaPasswordVariable = "HANDOFFDB_KAFKA_USER", "HANDOFFDB_KAFKA_PASSWORD"

type kafkaFlags struct {
	brokers   []string
	usesTLS   bool
	mechanism string
}

func (f *kafkaFlags) listOptions() ([]kgo.Opt, error) {
	options := []kgo.Opt{kgo.SeedBrokers(f.brokers...)}
	if f.usesTLS {
		options = append(options, kgo.DialTLS())
	}
	if f.mechanism == "" {
		return options, nil
	}
	login := scram.Auth{User: os.Getenv(kafkaUserVariable), Pass: os.Getenv(kafkaPasswordVariable)}
	mechanism := map[string]sasl.Mechanism{
		"plain": plain.Auth{User: login.User, Pass: login.Pass}.AsMechanism(), "scram-sha-256": login.AsSha256Mechanism(), "scram-sha-512": login.AsSha512Mechanism(),
	}[f.mechanism]
	switch {
	case mechanism == nil:
		return nil, fmt.Errorf("--kafka-sasl is %q, expected plain, scram-sha-256 or scram-sha-512", f.mechanism)
	case f.mechanism == "plain" && !f.usesTLS:
		return nil, fmt.Errorf("--kafka-sasl %s sends the password as it is, so it needs --kafka-tls", f.mechanism)
	case login.User == "" || login.Pass == "":
		return nil, fmt.Errorf("--kafka-sasl needs the variables %s and %s", kafkaUserVariable, kafkaPasswordVariable)
	}
	return append(options, kgo.SASL(mechanism)), nil
}

type kafkaRecordFields struct {
	TransactionID string `json:"txn_id,omitempty"`
	IsInitialScan bool   `json:"initial_scan,omitempty"`
	Timestamp     string `json:"timestamp"`
	changeFields
}

func encodeKafkaRecord(event client.FeedEvent, change client.Change) []byte {
	fields := kafkaRecordFields{IsInitialScan: event.Kind == client.FeedRows, Timestamp: formatTimestamp(event.Timestamp), changeFields: newChangeFields(change)}
	if !fields.IsInitialScan {
		fields.TransactionID = event.TransactionID.String()
	}
	return encodeReplyPart(fields)
}
