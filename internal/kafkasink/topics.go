package kafkasink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	cleanupPolicySetting, cursorCleanupPolicy = "cleanup.policy", "compact"
	// sufficientReplicaCount lets topics with more replicas share the cursor topic.
	sufficientReplicaCount = 3
	// topicPollInterval spaces the queries for a created topic, which brokers learn of late.
	topicPollInterval = 100 * time.Millisecond
)

// prepareTopics sets s.partitionCount and s.topicID, and creates or checks the cursor topic.
func (s *Sink) prepareTopics(ctx context.Context) error {
	admin := kadm.NewClient(s.kafka)
	topics, err := admin.ListTopics(ctx, s.config.Topic)
	if err = cmp.Or(err, topics.Error()); err != nil {
		return fmt.Errorf("describe topic %q: %w", s.config.Topic, err)
	}
	partitions := topics[s.config.Topic].Partitions
	s.partitionCount = len(partitions)
	if id := topics[s.config.Topic].ID; id != (kadm.TopicID{}) {
		s.topicID = id.String()
	}

	err = checkCursorTopic(ctx, admin, s.config.CursorTopic, partitions.NumReplicas())
	if !errors.Is(err, kerr.UnknownTopicOrPartition) {
		return err
	}
	// Compaction skips the active segment, which each start reads.
	settings := map[string]*string{cleanupPolicySetting: new(cursorCleanupPolicy), "segment.bytes": new(fmt.Sprint(16 << 20))}
	if _, err := admin.CreateTopic(ctx, 1, int16(partitions.NumReplicas()), settings, s.config.CursorTopic); err != nil && !errors.Is(err, kerr.TopicAlreadyExists) {
		return fmt.Errorf("create the topic: %w", err)
	}
	for errors.Is(err, kerr.UnknownTopicOrPartition) && wait.SleepUntil(ctx, time.Now().Add(topicPollInterval)) == nil {
		err = checkCursorTopic(ctx, admin, s.config.CursorTopic, partitions.NumReplicas())
	}
	return err
}

// checkCursorTopic refuses a topic that can lose a cursor while a topic with replicaCount replicas keeps its changes.
func checkCursorTopic(ctx context.Context, admin *kadm.Client, topic string, replicaCount int) error {
	descriptions, err := admin.DescribeTopicConfigs(ctx, topic)
	if err != nil {
		return err
	}
	description, err := descriptions.On(topic, nil)
	if err = cmp.Or(err, description.Err); err != nil {
		return fmt.Errorf("describe the topic's configuration: %w", err)
	}
	var cleanupPolicy string
	for _, setting := range description.Configs {
		if setting.Key == cleanupPolicySetting {
			cleanupPolicy = setting.MaybeValue()
		}
	}
	topics, err := admin.ListTopics(ctx, topic)
	switch partitions, minReplicaCount := topics[topic].Partitions, min(replicaCount, sufficientReplicaCount); {
	case cmp.Or(err, topics.Error()) != nil:
		return cmp.Or(err, topics.Error())
	case len(partitions) != 1:
		return fmt.Errorf("the topic has %d partitions, expected 1", len(partitions))
	case cleanupPolicy != cursorCleanupPolicy:
		return fmt.Errorf("the topic's %s is %q, expected %q, since the cursor would expire", cleanupPolicySetting, cleanupPolicy, cursorCleanupPolicy)
	case partitions.NumReplicas() < minReplicaCount:
		return fmt.Errorf("the topic's replication factor is %d, expected at least %d, since the changes could outlast the cursor", partitions.NumReplicas(), minReplicaCount)
	}
	return nil
}
