package consumer

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"crpc"
)

// The methods of replicated_counter.h.
const (
	increment crpc.Method = 1
	getRole   crpc.Method = 2
)

func TestEachUpdateTakesEffectOnceThroughACrashOfThePrimary(t *testing.T) {
	const callerCount, callsPerCaller = 32, 200
	store, keyFile, pid := "file:"+t.TempDir(), writeKeyFile(t), os.Getpid()
	var addresses []string
	for port := 7400; port < 7406; port++ {
		addresses = append(addresses, fmt.Sprintf("127.%d.%d.%d:%d", 128+pid>>16, pid>>8%256, pid%256, port))
	}
	check(t, makeCommand("bindings_test_replica", append([]string{"create", store}, addresses...)...).Run())
	processes := map[string]*os.Process{}
	for _, address := range addresses {
		processes[address], _ = startProcess(t, "bindings_test_replica", "serve", store, address, keyFile)
	}
	client, ctx := createClient(t), makeContext(t, testTimeout)
	counter, err := client.OpenShardedSession(strings.Join(addresses[:2], ","), "counter",
		crpc.ShardedSessionOptions{OpenTimeout: testTimeout})
	check(t, err)
	expectEqual(t, counter.GetShardCount(), 2)
	expectEqual(t, callForText(t, counter.GetShard(0), increment), "0 1")
	// The values of compute_shard_index for two shards.
	expectEqual(t, counter.GetShardForIntegerKey(0), counter.GetShard(0))
	expectEqual(t, counter.GetShardForIntegerKey(1), counter.GetShard(1))
	expectEqual(t, counter.GetShardForKey(nil), counter.GetShardForIntegerKey(14695981039346656037))

	var primary *os.Process
	waitUntil(t, func() bool {
		for _, address := range addresses[3:] {
			session, err := client.OpenSession(address, crpc.SessionOptions{IsUnnamed: true})
			check(t, err)
			if role, _ := session.Call(makeContext(t, time.Second), getRole, nil); string(role) == "primary" {
				primary = processes[address]
			}
		}
		return primary != nil
	})
	var responses sync.Map
	runConcurrently(callerCount, func(caller int) {
		for index := 0; index < callsPerCaller; index++ {
			if caller == 0 && index == callsPerCaller/4 {
				expectEqual(t, primary.Kill() == nil, true)
			}
			response, err := counter.GetShard(1).Call(ctx, increment, nil)
			if _, isRepeated := responses.LoadOrStore(string(response), true); err != nil || isRepeated {
				t.Errorf("got the response %q and the error %v", response, err)
			}
		}
	}).Wait()
	expectEqual(t, callForText(t, counter.GetShard(1), increment), fmt.Sprint(1, callerCount*callsPerCaller+1))
}
