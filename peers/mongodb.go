package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"
	"golang.org/x/sync/errgroup"
)

const (
	mongoShardCount = 3
	mongoDatabase   = "wallet"
	mongoCollection = "rows"
	mongoNamespace  = mongoDatabase + "." + mongoCollection
)

var mongoCommonArguments = []string{
	"--bind_ip", loopbackHost, "--nounixsocket", "--quiet", "--slowms=60000", "--networkMessageCompressors=disabled",
	"--setParameter=diagnosticDataCollectionEnabled=false",
}

// mongoDB is one replica set, or several behind a router.
type mongoDB struct {
	*host
	// shards begins with the replica set of eventPartition.
	shards     []*replicaSet
	clients    []*mongo.Client
	collection *mongo.Collection
}

type replicaSet struct {
	name      string
	addresses []string
	// members is parallel to addresses.
	members []*server
	client  *mongo.Client
}

func startMongoReplicaSet(ctx context.Context, h *host) (system, error) {
	s := &mongoDB{host: h}
	if err := s.initializeReplicaSet(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func startMongoShards(ctx context.Context, h *host) (system, error) {
	s := &mongoDB{host: h}
	if err := s.initializeShards(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *mongoDB) initializeReplicaSet(ctx context.Context) error {
	set, err := s.startMembers("shard0", replicaCount)
	if err != nil {
		return err
	}
	s.shards = []*replicaSet{set}
	if err := set.electPrimary(ctx); err != nil {
		return err
	}
	return s.createCollection(ctx, set.client)
}

func (s *mongoDB) initializeShards(ctx context.Context) error {
	// The configuration server holds no payment data, so it has one member.
	configuration, err := s.startMembers("config", 1, "--configsvr")
	if err != nil {
		return err
	}
	for index := range mongoShardCount {
		set, err := s.startMembers(fmt.Sprintf("shard%d", index), replicaCount, "--shardsvr")
		if err != nil {
			return err
		}
		s.shards = append(s.shards, set)
	}
	var group errgroup.Group
	for _, set := range append([]*replicaSet{configuration}, s.shards...) {
		group.Go(func() error { return set.electPrimary(ctx) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, address, err := s.startMongoServer("router", "mongos", "--configdb", configuration.formatSeedList())
	if err != nil {
		return err
	}
	router, err := s.connectClient(newMongoOptions(address))
	if err != nil {
		return err
	}
	return s.distributeCollection(ctx, router)
}

// distributeCollection gives each shard a contiguous range of partitions.
func (s *mongoDB) distributeCollection(ctx context.Context, router *mongo.Client) error {
	for _, set := range s.shards {
		if err := retryAdminCommand(ctx, router, "addShard", set.formatSeedList()); err != nil {
			return err
		}
	}
	if err := retryAdminCommand(ctx, router, "enableSharding", mongoDatabase, "primaryShard", s.shards[0].name); err != nil {
		return err
	}
	if err := s.createCollection(ctx, router); err != nil {
		return err
	}
	commands := [][]any{{"balancerStop", 1}, {"shardCollection", mongoNamespace, "key", bson.M{"_id": 1}}}
	for index := len(s.shards) - 1; index > 0; index-- {
		boundary := bson.M{"_id": formatPartitionKey(index * partitionCount / len(s.shards))}
		commands = append(commands,
			[]any{"split", mongoNamespace, "middle", boundary},
			[]any{"moveChunk", mongoNamespace, "find", boundary, "to", s.shards[index].name})
	}
	for _, command := range commands {
		if err := retryAdminCommand(ctx, router, command...); err != nil {
			return err
		}
	}
	return nil
}

func (s *mongoDB) createCollection(ctx context.Context, client *mongo.Client) error {
	database := client.Database(mongoDatabase)
	s.collection = database.Collection(mongoCollection)
	return database.CreateCollection(ctx, mongoCollection)
}

func (s *mongoDB) startMongoServer(name, executable string, arguments ...string) (started *server, address string, err error) {
	ports, err := s.allocatePorts(1)
	if err != nil {
		return nil, "", err
	}
	started, err = s.startServer(name, executable, nil, slices.Concat(mongoCommonArguments, arguments, []string{"--port", ports[0]})...)
	return started, formatAddress(ports[0]), err
}

func (s *mongoDB) startMembers(name string, count int, roleArguments ...string) (set *replicaSet, err error) {
	set = &replicaSet{name: name}
	for index := range count {
		memberName := fmt.Sprintf("%s-%d", name, index)
		if err := os.Mkdir(s.getPath(memberName), 0o700); err != nil {
			return nil, err
		}
		member, address, err := s.startMongoServer(memberName, "mongod", append([]string{
			"--dbpath", s.getPath(memberName), "--replSet", name, "--wiredTigerCacheSizeGB=4", "--oplogSize=4096",
			// Secondaries apply larger batches with fewer thread wake-ups.
			"--setParameter=replWriterThreadCount=2", "--setParameter=oplogBatchDelayMillis=5",
		}, roleArguments...)...)
		if err != nil {
			return nil, err
		}
		set.members, set.addresses = append(set.members, member), append(set.addresses, address)
	}
	set.client, err = s.connectClient(newMongoOptions(set.addresses...).SetReplicaSet(name))
	return set, err
}

func newMongoOptions(addresses ...string) *options.ClientOptions {
	const maxConnecting = 16 // The default of 2 delays reconnection after an election.
	return options.Client().SetHosts(addresses).SetMaxPoolSize(0).SetMaxConnecting(maxConnecting).
		SetReadConcern(readconcern.Majority()).SetWriteConcern(&writeconcern.WriteConcern{W: "majority", Journal: new(true)})
}

func (s *mongoDB) connectClient(clientOptions *options.ClientOptions) (*mongo.Client, error) {
	client, err := mongo.Connect(clientOptions)
	if err == nil {
		s.clients = append(s.clients, client)
	}
	return client, err
}

func (s *mongoDB) Close() (err error) {
	for _, client := range s.clients {
		err = errors.Join(err, client.Disconnect(context.Background()))
	}
	return err
}

// runAdminCommand takes alternating field names and values. The first name is that
// of the command.
func runAdminCommand(ctx context.Context, client *mongo.Client, fields ...any) *mongo.SingleResult {
	var command bson.D
	for field := range slices.Chunk(fields, 2) {
		command = append(command, bson.E{Key: fmt.Sprint(field[0]), Value: field[1]})
	}
	return client.Database("admin").RunCommand(ctx, command)
}

func retryAdminCommand(ctx context.Context, client *mongo.Client, fields ...any) error {
	return waitUntil(ctx, fmt.Sprintf("command %v succeeds", fields), func(ctx context.Context) error {
		return runAdminCommand(ctx, client, fields...).Err()
	})
}

func (r *replicaSet) formatSeedList() string { return r.name + "/" + strings.Join(r.addresses, ",") }

// electPrimary initiates the replica set and waits for all its members.
func (r *replicaSet) electPrimary(ctx context.Context) error {
	client, err := mongo.Connect(newMongoOptions(r.addresses[0]).SetDirect(true))
	if err != nil {
		return err
	}
	defer client.Disconnect(ctx) //nolint:errcheck // The client has no work in progress.
	var members []bson.M
	for index, address := range r.addresses {
		members = append(members, bson.M{"_id": index, "host": address})
	}
	// The default election timeout is 10 s. This one is close to those of the others.
	settings := bson.M{"electionTimeoutMillis": 1000, "heartbeatIntervalMillis": 200}
	if err := retryAdminCommand(ctx, client, "replSetInitiate", bson.M{"_id": r.name, "members": members, "settings": settings}); err != nil {
		return err
	}
	return waitUntil(ctx, r.name+" has all members", func(ctx context.Context) error {
		_, err := r.findPrimary(ctx, true)
		return err
	})
}

// findPrimary returns the primary's index in addresses. With requiresCatchUp, it
// fails unless all other members are secondaries that have applied its oplog.
func (r *replicaSet) findPrimary(ctx context.Context, requiresCatchUp bool) (int, error) {
	type memberStatus struct {
		State  string `bson:"stateStr"`
		Optime struct {
			Timestamp bson.Timestamp `bson:"ts"`
		}
	}
	var status struct{ Members []memberStatus }
	if err := runAdminCommand(ctx, r.client, "replSetGetStatus", 1).Decode(&status); err != nil {
		return 0, err
	}
	primaryIndex := slices.IndexFunc(status.Members, func(member memberStatus) bool { return member.State == "PRIMARY" })
	if primaryIndex < 0 {
		return 0, fmt.Errorf("replica set %s has no primary", r.name)
	}
	optime := status.Members[primaryIndex].Optime
	for index, member := range status.Members {
		if requiresCatchUp && index != primaryIndex && (member.State != "SECONDARY" || member.Optime != optime) {
			return 0, fmt.Errorf("member %s is %v, expected a secondary at optime %v", r.addresses[index], member, optime)
		}
	}
	return primaryIndex, nil
}

func (s *mongoDB) switchLeader(ctx context.Context) error {
	set := s.shards[0]
	oldIndex, err := set.findPrimary(ctx, false)
	if err != nil {
		return err
	}
	if err := runAdminCommand(ctx, set.client, "replSetStepDown", 2, "secondaryCatchUpPeriodSecs", 1).Err(); err != nil {
		return err
	}
	return waitUntil(ctx, "another member is the primary", func(ctx context.Context) error {
		index, err := set.findPrimary(ctx, false)
		if err == nil && index == oldIndex {
			return fmt.Errorf("member %s is still the primary", set.addresses[index])
		}
		return err
	})
}

func (s *mongoDB) killLeader(ctx context.Context) (func() error, error) {
	index, err := s.shards[0].findPrimary(ctx, false)
	if err != nil {
		return nil, err
	}
	primary := s.shards[0].members[index]
	primary.stopProcess(syscall.SIGKILL)
	return primary.startProcess, nil
}

func (s *mongoDB) checkReplicas(ctx context.Context) error {
	_, err := s.shards[0].findPrimary(ctx, true)
	return err
}
