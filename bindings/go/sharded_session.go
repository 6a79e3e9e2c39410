package crpc

// #include <crpc/crpc_c.h>
import "C"

import "time"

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
	owner          *ownedHandle[C.crpc_sharded_session]
	shards         []*Session
	shardsByHandle map[*C.crpc_session]*Session
}

// OpenShardedSession finds the shards of service through seeds, the addresses of any of its replicas, such as
// "10.0.0.1:7400,10.0.0.2:7400".
func (client *Client) OpenShardedSession(seeds, service string, options ShardedSessionOptions) (*ShardedSession, error) {
	var handle *C.crpc_sharded_session
	err := client.withSessionOptions(options.Session, func(client *C.crpc_client, native *C.crpc_session_options) error {
		C.crpc_session_options_set_shard_count(native, C.uint32_t(options.ShardCount))
		if options.OpenTimeout != 0 {
			C.crpc_session_options_set_open_timeout_ns(native, C.int64_t(options.OpenTimeout))
		}
		var openError error
		if err := withCString(seeds, func(seeds *C.char) *C.crpc_error {
			openError = withCString(service, func(service *C.char) *C.crpc_error {
				return C.crpc_client_open_sharded_session(client, seeds, service, native, &handle)
			})
			return nil
		}); err != nil {
			return err
		}
		return openError
	})
	if err != nil {
		return nil, err
	}
	session := &ShardedSession{
		owner:          ownHandle(handle, func(handle *C.crpc_sharded_session) { C.crpc_sharded_session_destroy(handle) }),
		shards:         make([]*Session, C.crpc_sharded_session_get_shard_count(handle)),
		shardsByHandle: map[*C.crpc_session]*Session{},
	}
	for index := range session.shards {
		shard := &Session{C.crpc_sharded_session_get_shard(handle, C.uint32_t(index)), session.owner, client.dispatcher}
		session.shards[index], session.shardsByHandle[shard.handle] = shard, shard
	}
	return session, nil
}

// GetShardCount returns the number of shards.
func (session *ShardedSession) GetShardCount() int { return len(session.shards) }

// GetShard panics unless index is below GetShardCount.
func (session *ShardedSession) GetShard(index int) *Session { return session.shards[index] }

// GetShardForKey returns the shard that C++, C and Python select for a text or byte key.
func (session *ShardedSession) GetShardForKey(key []byte) *Session {
	return session.shardsByHandle[C.crpc_sharded_session_get_shard_for_key(session.owner.pointer,
		getBytePointer(key), C.size_t(len(key)))]
}

// GetShardForIntegerKey returns the shard that C++, C and Python select for an integer key.
func (session *ShardedSession) GetShardForIntegerKey(key uint64) *Session {
	return session.shardsByHandle[C.crpc_sharded_session_get_shard_for_integer_key(session.owner.pointer, C.uint64_t(key))]
}

// Close closes the session of every shard.
func (session *ShardedSession) Close() error {
	for _, shard := range session.shards {
		if err := shard.Close(); err != nil {
			return err
		}
	}
	return nil
}
