package consumer

import (
	"context"
	"errors"
	"fmt"
	"math/rand"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"crpc"
)

// No server has this address.
const downSeed = "127.0.0.1:1"

func getStatistic(t *testing.T, client *crpc.Client, name string) uint64 {
	value, err := client.GetStatistic(name)
	check(t, err)
	return value
}

func countDescriptors(t *testing.T) int {
	entries, err := os.ReadDir("/proc/self/fd")
	check(t, err)
	return len(entries)
}

func disableGarbageCollection(t *testing.T) {
	percent := debug.SetGCPercent(-1)
	t.Cleanup(func() { debug.SetGCPercent(percent) })
}

func openSessionWithCount(t *testing.T, client *crpc.Client) *crpc.ShardedSession {
	session, err := client.OpenShardedSession(downSeed, "counter", crpc.ShardedSessionOptions{ShardCount: 400})
	check(t, err)
	return session
}

func TestBytesMayBeAFieldOfAStructWithPointers(t *testing.T) {
	payment := &struct {
		id   [5]byte
		memo *string
	}{[5]byte{'a', 'l', 'i', 'c', 'e'}, new(string)}
	client := createClient(t)
	counter := openSessionWithCount(t, client)
	expectEqual(t, counter.GetShardForKey(payment.id[:]), counter.GetShard(172))
	response, err := openTestSession(t, client).Call(makeContext(t, testTimeout), listMetadata, payment.id[:],
		crpc.WithMetadata("id", payment.id[:]))
	check(t, err)
	expectEqual(t, string(response), "id=alice;")
}

func TestClosedClientKeepsNoDescriptorWithoutAGarbageCollection(t *testing.T) {
	disableGarbageCollection(t)
	_, address := startTestServer(t, "127.0.0.1:0")
	initialCount := countDescriptors(t)
	client := createClient(t)
	session := openNamedSession(t, client, address)
	retryingSession, err := session.WithRetries(nil)
	check(t, err)
	callForText(t, retryingSession, echo)
	counter := openSessionWithCount(t, client)
	client.Close()
	if count := countDescriptors(t); count > initialCount {
		t.Errorf("the process has %d descriptors, and had %d before the client", count, initialCount)
	}
	for _, session := range []*crpc.Session{session, retryingSession, counter.GetShardForIntegerKey(7)} {
		_, err = session.Call(context.Background(), echo, nil)
		expectCallError(t, err, crpc.StatusClosed, crpc.NotExecuted)
		check(t, session.Close())
	}
}

func TestCloseFreesASessionWithoutAGarbageCollection(t *testing.T) {
	disableGarbageCollection(t)
	_, address := startTestServer(t, "127.0.0.1:0")
	client := createClient(t)
	for closedIndex := 0; closedIndex < 2; closedIndex++ {
		session := openNamedSession(t, client, address)
		retryingSession, err := session.WithRetries(nil)
		check(t, err)
		callForText(t, retryingSession, echo)
		expectEqual(t, getStatistic(t, client, "client_sessions"), 1)
		check(t, []*crpc.Session{session, retryingSession}[closedIndex].Close())
		waitUntil(t, func() bool { return getStatistic(t, client, "client_sessions") == 0 })
	}
}

func TestOpeningsHoldNoThreadAndEndWithTheirContextOrClient(t *testing.T) {
	const openingCount = 200
	client := createClient(t)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	initialThreadCount := pprof.Lookup("threadcreate").Count()
	var cancelledCount, closedCount atomic.Int64
	openSession := func(index int) {
		_, err := client.OpenShardedSessionContext([]context.Context{ctx, context.Background()}[index%2], downSeed,
			"counter", crpc.ShardedSessionOptions{OpenTimeout: 2 * testTimeout})
		if errors.Is(err, context.Canceled) {
			cancelledCount.Add(1)
		} else if errors.Is(err, crpc.ErrClientClosed) {
			closedCount.Add(1)
		}
	}
	// One at a time, because Go also adds threads while goroutines contend for a mutex in C.
	for index := 0; index < openingCount; index++ {
		go openSession(index)
		waitUntil(t, func() bool { return getStatistic(t, client, "calls_submitted") > uint64(index) })
	}
	if count := pprof.Lookup("threadcreate").Count() - initialThreadCount; count > openingCount/2 {
		t.Errorf("%d waiting openings created %d threads", openingCount, count)
	}
	cancel()
	waitUntil(t, func() bool { return cancelledCount.Load() == openingCount/2 })
	go client.Close()
	waitUntil(t, func() bool { return closedCount.Load() == openingCount/2 })
}

// The objects of one round of the stress test, which goroutines replace, close and drop while others use them.
type sharedObjects struct {
	client  *crpc.Client
	address string
	name    atomic.Pointer[crpc.MutableServerName]
	session atomic.Pointer[crpc.Session]
}

// runOperation returns an error that closing does not explain.
func (objects *sharedObjects) runOperation(t *testing.T, random *rand.Rand) (err error) {
	client, session := objects.client, objects.session.Load()
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	cancelSoon := func() { time.AfterFunc(time.Duration(random.Intn(2000))*time.Microsecond, cancel) }
	var replacement *crpc.Session
	switch random.Intn(16) {
	case 0:
		err = session.Close()
	case 1:
		replacement, err = session.WithRetries(nil)
	case 2, 3, 4:
		replacement, err = client.OpenSessionToName(objects.name.Load(), crpc.SessionOptions{ServiceName: "test/1"})
	case 5:
		var name *crpc.MutableServerName
		if name, err = crpc.NewMutableServerName(objects.address); err == nil {
			err = objects.name.Swap(name).SetAddresses(objects.address)
		}
	case 6:
		_, err = client.FormatMetrics()
	case 7:
		var credentials crpc.Credentials
		if credentials, err = crpc.ParseKeys(keyText); err == nil {
			err = client.SetCredentials(credentials)
		}
	case 8:
		cancelSoon()
		_, err = client.OpenShardedSessionContext(ctx, downSeed, "counter", crpc.ShardedSessionOptions{OpenTimeout: testTimeout})
	case 9:
		var counter *crpc.ShardedSession
		if counter, err = client.OpenShardedSession(downSeed, "counter", crpc.ShardedSessionOptions{ShardCount: 3}); err == nil {
			time.AfterFunc(time.Duration(random.Intn(2000))*time.Microsecond, func() { counter.Close() })
			_, err = counter.GetShardForIntegerKey(random.Uint64()).Call(ctx, increment, nil)
		}
	default:
		if random.Intn(3) == 0 {
			cancelSoon()
		}
		request := fmt.Sprintf("%0*d", random.Intn(5000), random.Int())
		var response []byte
		response, err = session.Call(ctx, echo, []byte(request), crpc.TrackResolution())
		var callError *crpc.CallError
		if errors.As(err, &callError) {
			resolutionContext := makeContext(t, testTimeout)
			if response, err = callError.Resolve(resolutionContext); resolutionContext.Err() != nil {
				return fmt.Errorf("no resolution followed %v", callError)
			}
		}
		if err == nil && string(response) != request {
			return errors.New("the response differs from the request")
		}
	}
	if replacement != nil {
		objects.session.Store(replacement)
	}
	var callError *crpc.CallError
	if errors.Is(err, crpc.ErrClientClosed) || errors.Is(err, context.Canceled) ||
		errors.As(err, &callError) && callError.Status != crpc.StatusTimeout {
		return nil
	}
	return err
}

// CRPC_TEST_SEED selects the first of the seeds.
func TestEachObjectIsClosedAndDroppedUnderLoad(t *testing.T) {
	_, address := startTestServer(t, "127.0.0.1:0")
	initialCount := countDescriptors(t)
	firstSeed, _ := strconv.ParseInt(os.Getenv("CRPC_TEST_SEED"), 10, 64)
	for seed := firstSeed; seed < firstSeed+20; seed++ {
		objects := &sharedObjects{client: createClient(t), address: address}
		name, err := crpc.NewMutableServerName(address)
		check(t, err)
		objects.name.Store(name)
		objects.session.Store(openNamedSession(t, objects.client, address))
		runConcurrently(16, func(index int) {
			random := rand.New(rand.NewSource(16*seed + int64(index)))
			for count := 0; count < 60; count++ {
				if err := objects.runOperation(t, random); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
				if index == 0 && count%20 == 0 {
					runtime.GC()
				} else if index <= 2 && count >= 30 && random.Intn(10) == 0 {
					objects.client.Close()
				}
			}
		}).Wait()
		objects.client.Close()
		if count := countDescriptors(t); count > initialCount {
			t.Fatalf("seed %d: the process has %d descriptors, and had %d at first", seed, count, initialCount)
		}
	}
}
