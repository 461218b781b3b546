// The links between nodes 1 to 3 and nodes 4 to 6 are cut. Clients reach all nodes, and all partitions serve.
// A command of format version 2 does not relay the cut of its snapshot.
package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"
)

const splitKeys = "b,c,d,e,f,g,h,i,j,k,l,m,n,o,p"

var isCut atomic.Bool

func forwardUntilCut(source, target net.Conn) {
	defer target.Close()
	for buffer := make([]byte, 1<<16); ; {
		byteCount, err := source.Read(buffer)
		if err != nil {
			return
		}
		if !isCut.Load() {
			target.Write(buffer[:byteCount])
		}
	}
}

func startProxy(address string) (proxyAddress string) {
	listener := listenOnLoopback()
	go func() {
		for {
			source, err := listener.Accept()
			checkSetup(err, "accept")
			if target, err := net.Dial("tcp", address); err != nil {
				source.Close()
			} else {
				go forwardUntilCut(source, target)
				go forwardUntilCut(target, source)
			}
		}
	}()
	return listener.Addr().String()
}

func main() {
	nodes, formatVersion := allocateNodes(6), "3"
	if os.Getenv("CONTROL") == "1" {
		formatVersion = "2"
	}
	for _, target := range nodes {
		peerAddress := fmt.Sprintf("%d=%s", target.id, startProxy(target.listenAddress))
		for _, source := range nodes {
			if (source.id <= 3) != (target.id <= 3) {
				source.arguments = append(source.arguments, "--peer-address", peerAddress)
			}
		}
	}
	startCluster(nodes, "--loops", "2", "--max-format-version", formatVersion, "--split-keys", splitKeys)
	endpoints := nodes[0].advertisedAddress + "," + nodes[3].advertisedAddress
	time.Sleep(2 * time.Second)
	isCut.Store(true)
	time.Sleep(3 * time.Second)
	for _, key := range strings.Split("a,"+splitKeys, ",") {
		retryCommand("put", key, "1", "--endpoints", endpoints)
	}
	checkSetup(runCommand("scan", "", "", "--timeout", "10s", "--endpoints", endpoints), "scan with the current command")
	checkSetup(exec.CommandContext(newContext(10*time.Second), binaryPath, "backup", "create", workDirectory+"/current-backup", "--endpoints", endpoints).Run(), "back up with the current command")
	releasedPath := workDirectory + "/handoffdb-b5b7aaa"
	scanOutput, scanErr := exec.Command(releasedPath, "scan", "", "", "--timeout", "10s", "--endpoints", endpoints).CombinedOutput()
	if scanErr != nil && !strings.Contains(string(scanOutput), "does not answer partition") {
		checkSetup(scanErr, fmt.Sprintf("the released scan printed %q, expected it to name a silent partition", scanOutput))
	}
	_, backupErr := exec.CommandContext(newContext(10*time.Second), releasedPath, "backup", "create", workDirectory+"/backup", "--endpoints", endpoints).CombinedOutput()
	if scanErr != nil || backupErr != nil {
		fmt.Printf("BUG: all 16 partitions commit puts, but within 10 s: scan: %q; backup create: %q\n", scanOutput, fmt.Sprint(backupErr))
		os.Exit(1)
	}
	fmt.Println("OK: the scan and the backup succeeded")
}
