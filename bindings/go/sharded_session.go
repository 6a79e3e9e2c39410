package crpc

// #include <crpc/crpc_c.h>
//
// // getBytePointer explains this wrapper.
// static uint32_t compute_shard_index(const char* key, size_t size, uint32_t shard_count) {
//   return crpc_compute_shard_index_for_key(key, size, shard_count);
// }
import "C"

import (
	"context"
	"sync/atomic"
	"time"
)

// ShardedSessionOptions has the options of a ShardedSession. A zero value selects the library's default.
type ShardedSessionOptions struct {
	// Session applies to the session of each shard, and needs no service name.
	Session SessionOptions
	// ShardCount lets OpenShardedSession return without asking the seeds for the count.
	ShardCount uint32
	// OpenTimeout bounds the wait for a seed's answer.
	OpenTimeout time.Duration
}

// A ShardedSession has one Session for each shard of a replicated service. Each follows its shard's primary,
// and repeats what a takeover left unexecuted.
type ShardedSession struct {
	shards []*Session
}

// OpenShardedSession finds the shards of service through seeds, the addresses of any of its replicas, such as
// "10.0.0.1:7400,10.0.0.2:7400".
func (client *Client) OpenShardedSession(seeds, service string, options ShardedSessionOptions) (*ShardedSession, error) {
	return client.OpenShardedSessionContext(context.Background(), seeds, service, options)
}

// OpenShardedSessionContext is OpenShardedSession that also stops waiting when ctx ends, and then returns
// ctx.Err(). The session does not depend on ctx afterwards.
func (client *Client) OpenShardedSessionContext(ctx context.Context, seeds, service string, options ShardedSessionOptions) (*ShardedSession, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	call := client.dispatcher.acquireCall(false, nil)
	if call == nil {
		return nil, ErrClientClosed
	}
	defer client.dispatcher.releaseCall(call)
	opening, err := client.startOpening(seeds, service, options, call.tag)
	if err != nil {
		return nil, err
	}
	select {
	case <-call.done:
		defer C.crpc_sharded_opening_destroy(opening)
		return client.finishOpening(opening)
	case <-client.isClosing:
		err = ErrClientClosed
	case <-ctx.Done():
		err = ctx.Err()
	}
	C.crpc_sharded_opening_destroy(opening)
	<-call.done
	return nil, err
}

func (client *Client) startOpening(seeds, service string, options ShardedSessionOptions, tag uint64) (*C.crpc_sharded_opening, error) {
	var opening *C.crpc_sharded_opening
	err := client.withSessionOptions(options.Session, func(nativeClient *C.crpc_client, native *C.crpc_session_options) error {
		C.crpc_session_options_set_shard_count(native, C.uint32_t(options.ShardCount))
		if options.OpenTimeout != 0 {
			C.crpc_session_options_set_open_timeout_ns(native, C.int64_t(options.OpenTimeout))
		}
		var openError error
		if err := withCString(seeds, func(seeds *C.char) *C.crpc_error {
			openError = withCString(service, func(service *C.char) *C.crpc_error {
				return C.crpc_client_start_sharded_opening(nativeClient, seeds, service, native,
					client.dispatcher.queue, C.uint64_t(tag), &opening)
			})
			return nil
		}); err != nil {
			return err
		}
		return openError
	})
	return opening, err
}

func (client *Client) finishOpening(opening *C.crpc_sharded_opening) (*ShardedSession, error) {
	var session *ShardedSession
	err := client.withHandle(func(nativeClient *C.crpc_client) error {
		var handle *C.crpc_sharded_session
		if err := takeError(C.crpc_client_finish_sharded_opening(nativeClient, opening, &handle)); err != nil {
			return err
		}
		session = &ShardedSession{make([]*Session, C.crpc_sharded_session_get_shard_count(handle))}
		// handle owns the C session of every shard, so the last of them destroys it.
		var openCount atomic.Int64
		openCount.Store(int64(len(session.shards)))
		releaseShard := func() {
			if openCount.Add(-1) == 0 {
				C.crpc_sharded_session_destroy(handle)
			}
		}
		for index := range session.shards {
			session.shards[index] = client.ownSession(C.crpc_sharded_session_get_shard(handle, C.uint32_t(index)), releaseShard)
		}
		return nil
	})
	return session, err
}

// GetShardCount returns the number of shards.
func (session *ShardedSession) GetShardCount() int { return len(session.shards) }

// GetShard panics unless index is below GetShardCount.
func (session *ShardedSession) GetShard(index int) *Session { return session.shards[index] }

// GetShardForKey returns the shard that C++, C and Python select for a text or byte key.
func (session *ShardedSession) GetShardForKey(key []byte) *Session {
	return session.shards[C.compute_shard_index(getBytePointer(key), C.size_t(len(key)), C.uint32_t(len(session.shards)))]
}

// GetShardForIntegerKey returns the shard that C++, C and Python select for an integer key.
func (session *ShardedSession) GetShardForIntegerKey(key uint64) *Session {
	return session.shards[C.crpc_compute_shard_index_for_integer_key(C.uint64_t(key), C.uint32_t(len(session.shards)))]
}

// Close closes the session of every shard.
func (session *ShardedSession) Close() (firstError error) {
	for _, shard := range session.shards {
		if err := shard.Close(); firstError == nil {
			firstError = err
		}
	}
	return firstError
}
