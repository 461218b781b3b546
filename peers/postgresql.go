package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/jackc/pgx/v5/pgxpool"
)

// unprivilegedID is the user and group "nobody". PostgreSQL refuses to run as root.
const unprivilegedID = 65534

const postgresConfiguration = `
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 520
shared_buffers = 2GB
wal_buffers = 64MB
max_wal_size = 8GB
wal_keep_size = 2GB
checkpoint_timeout = 15min
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (standby1, standby2)'
deadlock_timeout = 100ms
enable_seqscan = off
plan_cache_mode = force_generic_plan
jit = off
`

// postgreSQL is a primary with two standbys. It has no automatic failover.
type postgreSQL struct {
	*host
	pool *pgxpool.Pool
}

func startPostgreSQL(ctx context.Context, h *host) (system, error) {
	ports, err := h.allocatePorts(replicaCount)
	if err != nil {
		return nil, err
	}
	if err := startPostgresPrimary(h, ports[0]); err != nil {
		return nil, err
	}
	source := fmt.Sprintf("host=%s port=%s user=peers dbname=postgres sslmode=disable", loopbackHost, ports[0])
	pool, err := pgxpool.New(ctx, source+" pool_max_conns=512")
	if err != nil {
		return nil, err
	}
	s := &postgreSQL{host: h, pool: pool}
	if err := s.initializeCluster(ctx, source, ports[1:]); err != nil {
		pool.Close()
		return nil, err
	}
	return s, nil
}

func startPostgresPrimary(h *host, port string) error {
	// SIGQUIT is an immediate shutdown that still releases the shared memory.
	h.stopSignal = syscall.SIGQUIT
	if os.Geteuid() == 0 {
		h.credential = &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}
		if err := os.Chown(h.directory, unprivilegedID, unprivilegedID); err != nil {
			return err
		}
	}
	directory := h.getPath("primary")
	if _, err := h.runProgram("initdb", "--pgdata", directory, "--username=peers", "--auth=trust", "--no-locale"); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(directory, "postgresql.conf"), []byte(postgresConfiguration), 0o600); err != nil {
		return err
	}
	_, err := h.startServer("primary", "postgres", nil, "-D", directory, "-p", port)
	return err
}

func (s *postgreSQL) initializeCluster(ctx context.Context, source string, standbyPorts []string) error {
	if err := waitUntil(ctx, "the primary accepts connections", s.pool.Ping); err != nil {
		return err
	}
	for index, port := range standbyPorts {
		name := fmt.Sprintf("standby%d", index+1)
		_, err := s.runProgram("pg_basebackup", "--pgdata", s.getPath(name), "--write-recovery-conf", "--checkpoint=fast",
			"--dbname", source+" application_name="+name)
		if err != nil {
			return err
		}
		if _, err := s.startServer(name, "postgres", nil, "-D", s.getPath(name), "-p", port); err != nil {
			return err
		}
	}
	if err := waitUntil(ctx, "the standbys are synchronous", s.checkStandbys); err != nil {
		return err
	}
	_, err := s.pool.Exec(ctx, postgresSchema)
	return err
}

func (s *postgreSQL) checkStandbys(ctx context.Context) error {
	var count int
	err := s.pool.QueryRow(ctx, "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming' AND sync_state = 'quorum'").Scan(&count)
	if err == nil && count != replicaCount-1 {
		return fmt.Errorf("%d standbys are in the quorum, expected %d", count, replicaCount-1)
	}
	return err
}

func (s *postgreSQL) Close() error {
	s.pool.Close()
	return nil
}
