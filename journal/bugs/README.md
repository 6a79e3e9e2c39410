# Bugs

One file for each bug: who found it, how it showed, its cause, and its fix and test or what was tried. Many concern mechanisms that
have since been replaced. The README lists [those that are open](../../README.md#known-issues).

## Replicated shards

- [A shard was created with two members that had stopped](creation-after-voters-left.md)
- [A backup with an interrupted copy blocked the takeover](interrupted-copy-blocks-takeover.md)
- [A sharded session gave the wrong cause for timeouts in its queue](sharded-queue-timeouts-misattributed.md)
- [A client with a small `max_message_bytes` never resolved its calls](resolution-exceeds-client-limit.md)
- [A full client queue blocked the search for the primary](full-queue-blocks-shard-search.md)
- [A member that was being replaced could not recover its shard](replaced-member-cannot-recover.md)
- [Stored responses block a former primary's log](stored-responses-block-the-log.md)
- [After a short pause, watches saturate a client thread with many shard connections](watches-saturate-a-client-thread.md)
- [A primary with a lossy link never hands over, and an unreachable one does so late](lossy-primary-never-hands-over.md)
- [Clients that fetch their results after a takeover cause further handovers](resolving-clients-cause-handovers.md)
- [A default session kept 32 calls in flight to a shard with slow commits](default-session-keeps-32-slots.md)
- [Jitter between replicas slowed a rebuild](jitter-slows-rebuild.md)
- [A slow copy never finished with a small `max_log_bytes`](slow-copy-never-finishes.md)
- [A backup that gets no entries counts as healthy](stuck-backup-counts-as-healthy.md)
- [Lagging backups stopped checkpoints](lag-stops-checkpoints.md)
- [Consecutive checkpoints added up the backups' backlog](checkpoints-accumulate-backlog.md)
- [A backup that caught up was sent more entries than it could keep](catch-up-overruns-backup.md)
- [Open: a backup behind a slow link](slow-backup-link.md)
- [A replica in a restart loop stopped the others' checkpoints](restart-loop-starves-checkpoints.md)
- [A backup's unapplied commands prolong a takeover (partly open)](slow-backups-prolong-takeover.md)
- [A backup's backlog of slow commands blocks cheap calls](throttle-blocks-cheap-calls.md)
- [Queries wait behind throttled commands](throttle-delays-queries.md)
- [A replica that cannot serve yet wins a takeover or a handover](replaying-replica-wins-takeover.md)
- [A failed `write_snapshot` made the primary refuse calls](failed-snapshot-stops-primary.md)
- [Cancelling a snapshot blocked the log thread](cancelled-snapshot-blocks-log-thread.md)
- [A replica whose log thread hangs passes its probes](hung-log-thread-reported-ready.md)
- [A backup whose disk hangs is ready](hung-disk-counts-as-healthy.md)
- [Clients that watched for a takeover overloaded shards that were only slow](watches-overload-slow-shards.md)
- [A backup behind a slow path stayed behind, and two of them stopped their shard](entries-time-out-on-a-slow-path.md)
- [The reconnections of a takeover keep slow replicas overloaded](reconnections-collapse-a-shard.md)
- [Failed lookups took sessions off working servers](failed-lookups-change-sessions.md)
- [A silent connection without calls hid a takeover](silent-connection-hides-takeover.md)
- [A client without a connection never asked for the new primary](unconnected-client-never-watches.md)
- [Clients that waited for a shard saturated its slow replicas](waiting-clients-saturate-slow-replicas.md)
- [A transfer just after a change of the primary was refused](transfer-refused-after-a-takeover.md)
- [After late answers, one lost datagram fails a call (partly open)](lost-request-after-late-answers.md)
- [A server whose last answers were late is left late, and its return is missed](late-answers-delay-failover.md)
- [`recover` discarded the only copy while it was loading](recover-discards-loading-replica.md)
- [`recover` took a joiner for a member if it was the best copy](recover-takes-a-joiner-for-a-member.md)
- [`recover` said that a shard needs no recovery just after the store was lost](recover-denies-a-lost-record.md)
- [A move or a cold start let a command into the log that other members lacked](unknown-profile-bypasses-method-check.md)
- [`recover` counted two copies of one directory as two members](recover-counts-one-directory-twice.md)
- [A second recovery executed calls that the first one rejected](second-recovery-executes-rejected-calls.md)
- [An idle client's first call after a recovery stayed `unknown` (partly open)](new-call-after-recovery-is-unknown.md)
- [`recover` missed a backup that had not timed out yet](recover-misses-a-silent-backup.md)
- [A former replica delayed the search of a client with many watches](former-replica-delays-search.md)
- [Calls that wait outside the log end as `unknown` after both backups die](waiting-calls-end-unknown.md)
- [Whether copies could start depended on the order of a clean stop](clean-stop-needs-recovery.md)
- [A process with only a client's key joined a shard](client-key-joins-as-replica.md)
- [A command that no replica can allocate stops the shard (open)](command-bad-alloc-stops-shard.md)
- [One damaged record kept the replicas of every shard from starting](damaged-record-blocks-all-shards.md)
- [Two replicas diverged unnoticed while the third was down](divergence-with-a-replica-down.md)
- [A reworded error made replicas diverge](error-text-diverges-replicas.md)
- [Running replicas ignored a change of the etcd CA file](etcd-ca-file-cached.md)
- [An unanswered DNS lookup for one etcd member blocked takeovers for 16 s](etcd-dns-blocks-takeover.md)
- [One etcd member that started a cluster of its own stopped all takeovers](etcd-foreign-member-stops-takeover.md)
- [Health probes hid the restore of an etcd snapshot](etcd-restore-hidden-by-probes.md)
- [The records of exited clients exhausted the replicas' memory](exited-clients-exhaust-replica-memory.md)
- [A fast clock disabled the comparison of checksums](fast-clock-disables-divergence-check.md)
- [A takeover never ended if its fetch exceeded `max_message_bytes`](fetch-exceeds-message-limit.md)
- [A shard was `healthy` while a full etcd rejected every write](full-etcd-reported-healthy.md)
- [A client never found a moved shard through the backups that it knew](idle-client-never-asks-listed-backups.md)
- [A burst of large results exhausted the memory of all replicas](large-command-results-stop-all-replicas.md)
- [A call ran twice when an upgrade made its method replicated](migrated-method-runs-twice.md)
- [A directory that had lost its only segment passed for a new one](missing-log-starts-empty.md)
- [Move tests failed on other seeds](move-tests-miss-the-joint-record.md)
- [A new call of an idle client was `unknown` on a healthy shard](new-call-on-expired-connection-is-unknown.md)
- [Entries from several threads overflow a saturated link](offloaded-entries-overflow-a-link.md)
- [A canary's checkpoint stopped the shard at its next restart](older-release-gets-newer-snapshot.md)
- [Opening a sharded session in a callback could stop the endpoint's thread for 10 s](opening-in-callback-sleeps.md)
- [After a power loss without a journal, original directories counted as copies](power-loss-without-journal.md)
- [A primary changed its members on a restored record](primary-acts-on-restored-record.md)
- [A map field in a result stopped the backups](protobuf-map-result-stops-shard.md)
- [One query stopped two replicas](query-bad-alloc-stops-shard.md)
- [The time went back after a query](query-time-goes-back.md)
- [Copies from the last 10 ms passed for the originals](recent-copy-undetected.md)
- [A recovery adopted another cluster's directory](recover-adopts-foreign-cluster.md)
- [A recovery executed calls that were reported as not executed](recover-applies-not-executed-calls.md)
- [Status and recover missed a primary at a new address](recover-misses-moved-primary.md)
- [A recovery overwrote a shard that had moved](recover-overwrites-moved-shard.md)
- [A recovery undid the operator's replacements](recover-undoes-replace.md)
- [A session that was opened after its seeds had changed wrote to two clusters](reopened-session-calls-former-cluster.md)
- [Two recoveries of one backup had the same epoch](repeated-recovery-reuses-epoch.md)
- [A failed write of the tool exited as if nothing had changed](replace-exit-codes.md)
- [A result near 1 GiB overflowed the result of its resolution](resolution-overflows-result-header.md)
- [Every second restore went unnoticed on a file system without birth times](restore-undetected-without-birth-time.md)
- [A replica of a discarded history outranked the recovered shard](returning-replica-outranks-recovery.md)
- [A shard started from a rolled-back record that another shard had seen replaced](rollback-seen-by-another-shard.md)
- [A rollback dropped confirmed commands](rollback-skips-confirmed-commands.md)
- [A sharded session moved to another cluster](session-switches-to-other-cluster.md)
- [A store that was created anew could change the shard count](shard-count-changes-after-store-loss.md)
- [Seeds kept an obsolete shard map after the recovery from a lost store](shard-map-frozen-after-store-loss.md)
- [A sharded session repeated an application's `server_draining` refusal](sharded-session-hides-application-refusal.md)
- [A replica on another cluster's directory never exited after SIGTERM](sigterm-hangs-on-foreign-directory.md)
- [A replica with a stuck thread ignored SIGTERM and SIGQUIT](stuck-replica-outlives-liveness-probe.md)
- [`submit_command` never called back on a replica that was not started](submit-command-never-calls-back.md)
- [Every local user could read a replica's log under the supplied unit](systemd-data-world-readable.md)
- [A candidate repeated its fetch until the link carried little else](takeover-fetch-retries-collapse.md)
- [A takeover replaced a legal response by `response_too_large`](takeover-loses-response-near-limit.md)
- [Two disks on old snapshots outvoted a replica that lagged](two-old-snapshots-undetected.md)
- [A shard is healthy although its backups cannot reach each other](backups-cut-apart-reported-healthy.md)
- [Large completion records made a shard refuse every command](exited-old-clients-block-all-commands.md)
- [An extra shard of a recreated service started empty](extra-shard-starts-empty.md)
- [A rolled-back store restarted a finished move](rollback-restarts-finished-move.md)
- [The TLS key log was readable by every user](tls-key-log-world-readable.md)
- [A large command that failed made its client report a rollback](failed-large-command-reports-rollback.md)
- [Each refresh of a long list of host names stalled the client's thread](host-list-refresh-stalls-client.md)
- [One IPv6 replica stops an IPv4 client at the next takeover](ipv6-backup-stalls-ipv4-client.md)
- [Large results make a shard refuse small commands of the same method (open)](large-results-refuse-small-commands.md)
- [Mixed election timeouts make a backup's readiness flap](mixed-election-timeouts-flap-readiness.md)
- [A restarted replica was ready before it had the log](joiner-ready-without-log.md)
- [Four regressions of the new handover rules](handover-rules-with-fixed-limits.md)
- [Stale watches made healthy primaries hand over](stale-watches-cause-handovers.md)
- [A client that watched many shards learned of a takeover seconds late](restarted-backups-delay-takeover.md)
- [A client that watched many shards reported an unreachable primary seconds late](watched-shards-delay-handover.md)
- [The backoff of a standby connection delayed the application's own calls](standby-backoff-delays-application-calls.md)
- [Two handover rules undid each other every 6 s](handover-rules-alternate.md)
- [A primary whose main port was silent kept its role for ever](silent-main-port-never-hands-over.md)
- [One client kept a primary that no other reached](one-client-keeps-blocked-primary.md)
- [A primary behind a two-way filter blamed its backups, and never handed over](filtered-primary-blames-backups.md)
- [A distant replica gains and loses the role twice a second](distant-primary-alternates.md)
- [Callers of ordinary methods do not count as clients that reach the primary](ordinary-callers-do-not-count.md)
- [The status of a serving shard suggested a recovery](cut-off-replica-suggests-recovery.md)
- [A primary that no client reached kept choosing a backup that could not take over](handover-ignores-eligible-backup.md)
- [A handover during an outage of the store deposed a primary in favour of a dead backup](store-outage-handover-strands-primary.md)
- [An active client never learned of backups that had moved with their data directories](client-misses-moved-directories.md)
- [Commands of 15 to 21 ms counted as stalls](short-operations-raise-election-timeout.md)
- [A creation counted a vote for the former cluster](creation-uses-vote-for-former-cluster.md)
- [A recovery never completed, because it kept the record's commit position](repeated-recovery-keeps-commit-position.md)
- [The tool missed the best copy, although a replica was talking to it](recover-misses-a-replica-that-only-answers.md)
- [A moved primary wrote entry version 2 while a member ran version 0.2.0](moved-primary-writes-format-2.md)
- [A new sharded session was bound to a cluster that no longer existed](new-session-inherits-former-cluster.md)
- [A session per call opened a connection for most calls](session-per-request-reconnects.md)
- [A later session left the cluster of its seeds](later-session-leaves-its-seeds-cluster.md)
- [A slow command made a finished query fail as hung](slow-command-fails-unrelated-query.md)
- [A hung disk blocked the stop of an idle replica](frozen-disk-blocks-idle-stop.md)
- [A client of only ordinary methods keeps an expired handle](ordinary-calls-outlive-handle.md)
- [A primary that alone cannot reach the store lets no backup rejoin](primary-without-store-blocks-rejoin.md)
- [A burst of slow queries deposes one primary after another](query-burst-deposes-primary.md)
- [A recovery counted a joiner as a second copy](recover-counts-a-joiner.md)
- [A recovery discarded every update since the store's backup](recover-discards-back-to-store-backup.md)
- [The tool did not ask a primary that had been replaced](recover-misses-replaced-primary.md)
- [A replica's drain returns while a response is still being sent](replica-drain-loses-response.md)
- [A restart or pause of the member that lacked a command let that command into the log](restart-bypasses-method-check.md)
- [A rollback left a marker that contradicted a later id](rollback-leaves-stale-group-marker.md)
- [A session rejected its own replicas of version 0.2.0 after a takeover](session-rejects-recovered-release-replicas.md)
- [One hung query stops one primary after another](slow-query-stops-every-primary.md)
- [After a power loss, a marker had another directory's inode](stale-marker-after-power-loss.md)
- [A burst of `submit_command` starves the clients](submit-burst-starves-clients.md)
- [The commands of `submit_command` wait in memory without a limit](submitted-commands-have-no-limit.md)
- [A shard admits more slow operations than it can run in time](expired-queries-block-the-shard.md)
- [One session with a long timeout makes a shard refuse all other calls](one-batch-client-starves-the-shard.md)
- [One slow call starves connections of a busy shard](wrong-estimates-starve-connections.md)
- [A long command resets every client connection of the shard](long-command-resets-all-connections.md)
- [A burst of large query results deposes a healthy primary](large-results-cause-takeovers.md)

## Congestion, overload and loss

- [Redundant copies of a burst took no credits](burst-copies-exceed-credits.md)
- [1% loss cost a `when_all` loop a third of its rate](burst-loop-under-loss.md)
- [Losses fail or delay a few calls on some seeds](consecutive-losses.md)
- [After one spike, no deferred call succeeded again](deferred-calls-stay-collapsed.md)
- [Copies do not cover the outcomes of deferred calls](deferred-fan-out-under-loss.md)
- [Sixteen deferred large requests block all others of a session](deferred-large-requests-block-session.md)
- [An overloaded deferred method with 1 MB requests had no goodput](deferred-long-requests-collapse.md)
- [Congestion control did not limit deferred or withheld responses](deferred-responses-overflow-queue.md)
- [The responses of deferred large requests took every slot](deferred-responses-take-all-slots.md)
- [After a spike of large responses, a retrying session failed every call](expired-pulls-go-first.md)
- [Dozens of clients that overloaded a link with 4 MB responses lost goodput](overloaded-large-responses.md)
- [Heavy loss collapses the goodput, and a session stays with a lossy server](heavy-loss.md)
- [Unrelated open calls disable the copies of a fan-out](fan-out-beside-pending-calls.md)
- [Fast requests lifted the limit of large responses, and failed with them](fast-requests-disable-response-limit.md)
- [The first wave of a feasible incast timed calls out](incast-first-wave.md)
- [One client's short timeout got another client's calls refused](late-client-refuses-others.md)
- [One client's late responses get other clients refused](late-pull-refuses-other-clients.md)
- [A single client's overload of large requests ends every call as unknown](lone-client-overload-ends-unknown.md)
- [A lone large request beside slow inline calls ends as `unknown`](lone-transfer-ends-unknown.md)
- [An overloaded inline method with long responses completed no call](long-responses-skip-overload-control.md)
- [Calls fail below capacity with thousands of clients](many-clients-below-capacity.md)
- [Ending the refusals of many sessions took quadratic time](many-refused-sessions-stall-client.md)
- [Refused responses hold back requests of two datagrams](medium-requests-share-response-backoff.md)
- [An idle server refused its only transfer](only-transfer-refused.md)
- [Late requests of one session got feasible ones of another shed](other-calls-shed-feasible-requests.md)
- [After one spike, feasible bursts were refused for good](overload-never-ends.md)
- [One oversized response made a method refuse every call](oversized-response-disables-method.md)
- [Transfers to a server with many clients kept failing after heavy loss](pacing-gaps-outlast-heavy-loss.md)
- [One short round trip started a probe storm](probe-storm-after-short-round-trip.md)
- [Refusals of long requests starved and failed requests of a few kilobytes](refused-long-requests-fail-short-ones.md)
- [A call that awaited its resolution lost a response in transfer](resolution-loses-response.md)
- [None of a burst of large responses finished](response-burst.md)
- [A response waits behind a started request](response-waits-behind-started-request.md)
- [Responses waited behind an overload of requests](responses-wait-behind-requests.md)
- [An RTT probe outlasted the incast that had made it long](rtt-probe-outlasts-incast.md)
- [Random loss of scattered outcomes counts as congestion](scattered-outcomes-inflate-loss.md)
- [After one spike, a session refused part of every feasible burst](session-overload-never-ends.md)
- [A server's low slot limit gave a session more shared credits](shared-credits-under-a-slot-limit.md)
- [A steady overload of requests ended a tenth of the calls as unknown](shedding-oscillates.md)
- [A response yielded for its whole timeout to one with a longer timeout](short-response-yields-to-long.md)
- [Responses of 64 KiB had no overload control](short-responses-collapse.md)
- [Calls with a short timeout get a feasible burst of their session refused](short-timeouts-shed-burst.md)
- [An overload of 64 KiB transfers from 40 connections lost its goodput](short-transfers-of-many-connections.md)
- [Fixed: the load generator reported 100% failures at full goodput](slow-calls-count-as-all-failed.md)
- [A handler of 2 s reset its parallel connection](slow-handler-resets-parallel-connection.md)
- [An incast on a slow link times calls out](slow-link-incast.md)
- [Slow readers throttled a transfer on another link](slow-readers.md)
- [One simulator seed misses the liveness limit](slow-resolution-without-shared-credits.md)
- [Responses of a slow server starved those of fast servers](slow-server-holds-pull-limit.md)
- [The slowest request of a burst was refused although it could finish](slowest-request-refused.md)
- [Small calls waited for a transfer of a higher priority](small-call-waits-for-transfer.md)
- [Small calls fail behind a CUBIC queue](small-calls-behind-cubic.md)
- [Small calls waited behind the 64 KiB responses of their method](small-calls-held-behind-pulls.md)
- [An overload of long responses fails the small calls of their method](small-calls-refused-with-long-responses.md)
- [After one stall, a client keeps shedding feasible requests](stall-sheds-requests-for-ever.md)
- [A dead client's transfer kept an idle server refusing all transfers](stalled-transfer-prolongs-overload.md)
- [After heavy loss, a cancellation waited for over 20 s](unlimited-ack-gap.md)
- [A transfer paused for hours after an RTT probe](unlimited-probe-gap.md)
- [An overload of the worker pool ends early behind a slower link](worker-overload-ends-early.md)
- [Workers ran queued calls whose responses could not be kept](worker-queue-loses-responses.md)
- [Large responses did not recover with little response memory](yielded-response-holds-credits.md)

## Memory and queues

- [A backlog moved to another server in one poll](backlog-moves-in-one-poll.md)
- [Cancellations kept a client thread overloaded](cancellation-scans-the-queue.md)
- [A cancellation in a callback left answers on the server](cancellation-hides-watermark.md)
- [A failed allocation aborted the server or the client](allocation-failure.md)
- [A call that could not be allocated never got `closed`](allocation-refusal-after-close.md)
- [The early expiry of a backlog failed calls that could still succeed](backlog-expires-early.md)
- [A backlog for a dead server made calls finish up to 200 ms late](backlog-misses-deadlines.md)
- [Many waiters for queue space collapsed a client](capacity-waiters-quadratic.md)
- [`notify_on_capacity` reported capacity while the ring was full](capacity-with-skipped-record.md)
- [A client with several connections exceeds its share of server memory](client-exceeds-memory-share.md)
- [The server ran calls whose responses it could not keep](discarded-response.md)
- [A large response expired before a deadline of a few microseconds](early-response-expiry.md)
- [A held reply discarded answers that it then acknowledged](held-reply-discards-answers.md)
- [An idle session refused every call while a dead server had a backlog](idle-session-stays-queue-full.md)
- [A nearly empty server runs calls whose foreseen responses do not fit](nearly-empty-discards-response.md)
- [Each socket of a full server discards a response that another socket foresees](other-socket-discards-response.md)
- [A blocked socket kept free memory from the others](socket-leases-free-memory.md)
- [One response that could not be allocated blocked all later ones](unallocatable-response-blocks-others.md)
- [Idle connections made a server with several threads refuse a method](windows-of-other-sockets-refuse-calls.md)
- [One client's backlog filled the worker queue for all others](one-client-fills-the-worker-queue.md)
- [One client's small calls took all of `max_server_memory_bytes`](small-calls-exhaust-server-memory.md)

## Keys and handshakes

- [A client that had given up its connection was refused by a full server](abandoned-connection-holds-entry.md)
- [Another client takes the entry of a blocked connection](blocked-connection-loses-entry.md)
- [At `max_connections`, a blocked handler made the server refuse a connected client](blocked-socket-loses-entry.md)
- [A blocked task called under a dropped key](blocked-task-uses-dropped-key.md)
- [A client with many keys got a false `authentication_failed`](client-with-many-keys.md)
- [Sessions shared no connection if DNS answered with subsets](dns-subset-repeats-handshakes.md)
- [A busy server announced a dropped key too late](dropped-key-notices-starve.md)
- [A dropped key started a handler 10 s later](dropped-key-starts-handler.md)
- [A server followed only one replacement of a connection](entry-follows-one-replacement.md)
- [`set_credentials` waited for a blocked thread of a `Client` or a one-thread server](key-change-waits-for-blocked-thread.md)
- [The key check overloaded a restarted server](key-check-storm.md)
- [Dropping a key during a lookup aborted the client](key-dropped-during-lookup.md)
- [A late copy of a HELLO exceeded `max_connections`](late-hello-replaces-its-own-connection.md)
- [The first named key stalled a server, and its flag came too late](named-key-notices-stall.md)
- [Calls had the old identity after `set_credentials`](old-identity-after-key-change.md)
- [After a lost HELLO, one connection held two entries of `max_connections`](omitted-predecessor-holds-two-entries.md)
- [With 400 silent servers, a session per call never failed over](peer-erased-during-search.md)
- [After one rejection, a client kept calling under another identity](rejected-key-changes-identity.md)
- [With one key per server, `set_credentials` failed calls](reload-with-key-per-server.md)
- [A server with many keys signed RESETs with a key that the client lacked](reset-with-wrong-key.md)
- [An empty server refused every large request of a method](response-entry-counted-twice.md)
- [A restored key stayed retired on its connections](restored-key-stays-retired.md)
- [The notices of a dropped key or a drain stalled a server](retirement-notices-stall.md)
- [A key rotation during a blocked handler stopped a session for 30 s](retiring-connection-never-stuck.md)
- [A stuck thread held up the revocation of a key](revocation-waits-for-stuck-thread.md)
- [A rejected key looked like a dead server for 30 s](revoked-key-reported-as-timeout.md)
- [A rotation at `max_connections` failed calls on a server with several threads](rotation-at-max-connections.md)
- [A key rotation during a partition from a full server fails the queued calls](rotation-during-partition.md)
- [A key rotation during a pause of a full server failed the queued calls](rotation-during-pause.md)
- [At `max_connections`, another connection took the entry of a successor](rotation-loses-entry.md)
- [A rotation reconnected idle clients, which filled `max_connections`](rotation-revives-expired-connections.md)
- [Calls waited for the handshake of a key rotation](rotation-stalls-calls.md)
- [A rotation stalled a client with many connections](rotation-stalls-many-connections.md)
- [A forked child keeps the secrets of connections that its parent resumes later](forked-child-keeps-resumption-secrets.md)
- [After a key rotation, a client could not leave a blocked thread of an earlier release](rotation-waits-for-blocked-old-thread.md)
- [Calls waited for the backoff of a handshake that had outlasted its calls](search-backoff-delays-calls.md)
- [New sessions inherited a learned service name](searching-peer-keeps-name.md)
- [Drops lasted for seconds after simultaneous handshakes](simultaneous-handshakes.md)
- [A successor without an ack holds the entry of `max_connections`](unacked-successor-holds-entry.md)
- [A call ran with the old identity if the keys changed in the resolution of a hung call](key-change-in-resolution-sends-old-identity.md)
- [A 0.1.0 server looked like a wrong key unless its key came first](old-server-hidden-by-first-key.md)
- [After two key changes, a retransmitted call ran with the identity from before both](second-key-change-runs-call-as-old-identity.md)

## Addresses, names and failover

- [A balanced session failed two calls as `redirected` after an outage](redirect-after-outage.md)
- [A `Client` kept memory for every `MutableServerName`](client-keeps-mutable-names.md)
- [After a failover, no large call succeeded for 30 s](dead-connection-holds-credits.md)
- [Calls to one dead server filled the endpoint's queue](dead-server-fills-queue.md)
- [A dead server's backlog broke streams and large calls to a healthy server](dead-server-overfills-queue.md)
- [Calls to a dead server got a light session to a healthy one refused](dead-server-refuses-healthy-calls.md)
- [`dlclose` during a lookup crashed the process](dlclose-during-lookup.md)
- [A DNS server that answers with subsets ended every redirect](dns-subset-ends-redirect.md)
- [Three calls failed before a session left a draining address](drain-failover.md)
- [`drain` returned true although an outcome was lost](drain-loses-outcome.md)
- [A drain ended while a live client waited to retransmit a request](drain-misses-lost-request.md)
- [A drain ended before a live client's probe timeout](drain-outlasted-by-probe-timeout.md)
- [A drain of many connections sent each only one notice](drain-sends-one-notice.md)
- [A failback ended a paused standby's calls early after any `set_addresses`](failback-after-set-addresses.md)
- [Calls ran on another shard after a failed lookup](failed-lookup.md)
- [A dead server's backlog refused the first call of another session](first-call-behind-dead-server.md)
- [A loop on the socket descriptor missed the end of a lookup](foreign-loop-misses-lookup.md)
- [A forked child hung on a name that its parent had resolved](forked-child-hangs-on-name.md)
- [One hung lookup blocked all later lookups of its name](hung-lookup.md)
- [A redirect's target that started late was never reached](late-redirect-target.md)
- [A late redirect overrode a newer choice of server](late-redirect.md)
- [A connection expired while a lower MTU dropped its datagrams](lower-mtu-outlasts-idle-timeout.md)
- [A connection that moved from IPv4 to IPv6 exceeded `mtu` by 20 bytes](mtu-after-move-to-ipv6.md)
- [A new session ignored its own lookup](new-session-old-lookup.md)
- [A pinned session worked again after a failback](pinned-session-returns.md)
- [A redirect raised a default session's slots from 32 to 1,024](redirect-raises-slot-limit.md)
- [A redirect confirmed any later process at its address](redirect-without-expiry.md)
- [Reopening a stream waited under 1 s for the earlier handler](reopen-does-not-wait.md)
- [Reopening a stream failed once the retry budget was spent](reopen-needs-retry-budget.md)
- [A session that was opened after `wrong_service` inherited the old service name](reopened-session-keeps-old-name.md)
- [A new server's credit limit applied to a transfer on the old server](replaced-server-credit-limit.md)
- [A client kept a retry budget for each destroyed `MutableServerName`](retry-budget-per-mutable-name.md)
- [A session for each call never outlasted a slow lookup](session-per-call-outlasted-by-lookup.md)
- [A call after `set_addresses` in a timeout callback ran on the removed server](set-addresses-in-callback.md)
- [Short calls and short-lived sessions never failed over](short-calls-never-fail-over.md)
- [A slow lookup skips the address check](slow-lookup-skips-address-check.md)
- [The probe spacing of sparse connections delays a failover](sparse-probes-delay-failover.md)
- [An old probe answer led to an address that the name no longer had](stale-probe-answer.md)
- [Large calls went to the old address after `set_addresses`](transfer-starts-on-replaced-server.md)
- [Two routes to one server doubled a session's slots](two-addresses-double-the-slots.md)
- [A connection that is diverted in both directions runs its calls on another server](two-way-diversion.md)
- [Another shard at the address of a server without a service name](unnamed-server-at-old-address.md)
- [A balanced session refused every call while its fast server was idle](balanced-session-waits-for-slowest-queue.md)
- [One unanswered host name delayed the lookups of the others in its list](hung-lookup-delays-other-names.md)
- [On an ordered session, an idempotent retry waited for a down server](idempotent-retry-waits-for-down-server.md)
- [An idle balanced session kept calling a server that had left its host name](idle-balanced-session-ignores-dns.md)
- [A list of one address crashed a client that had a session to that address](one-address-list-crashes-client.md)
- [A balanced session moved a retry back to the server that had refused it](balanced-retry-returns-to-refusing-server.md)

## Blocked and slow threads

- [A blocked connection kept a session's credits for as long as the handler blocked](blocked-connection-keeps-credits.md)
- [With parallel connections, one blocked handler stopped all of a client's calls](blocked-first-connection.md)
- [Untransmitted calls never left a blocked parallel connection](blocked-parallel-connection-keeps-calls.md)
- [Deferred probes kept calls on a blocked connection](deferred-probes-delay-stuck-verdict.md)
- [`exit` in a callback hung while another thread waited for the caller](exit-waits-for-blocked-thread.md)
- [One long call reset a busy connection](false-poll-stall.md)
- [Partly open: lone 4 MB calls were refused for 4 s beside a hung thread](hang-recovery-under-cpu-shortage.md)
- [One hung handler left other calls unknown](hung-call-loses-resolutions.md)
- [Hung handlers blocked a session far beyond twice `give_up_timeout`](hung-slots-never-freed.md)
- [A pause of the whole server counted as a stuck thread](pause-counts-as-stuck-thread.md)
- [A preempted submitter held other threads' calls past their deadlines](preempted-submitter.md)
- [Sparse connections stay on the socket of a blocked handler](sparse-connections-stay-on-stuck-thread.md)
- [After one blocked handler, a later pause lost the outcomes of running calls](stale-stuck-thread-verdict.md)
- [One handler that blocked on standard error stopped every server thread](stuck-report-cascade.md)

## Ordered streams

- [With standard output closed, the ledger overwrote its execution log](closed-standard-stream.md)
- [A change of DNS ended a healthy stream](dns-change-ends-stream.md)
- [Twelve streams of 4 MiB messages broke with `queue_full`](full-client-queue-breaks-stream.md)
- [An idle stream outlived its connection](idle-stream-outlives-connection.md)
- [Renaming a key broke a stream, and its successor applied entries twice](key-rename-breaks-stream.md)
- [An overload of requests beside a stream ends as `unknown`](overload-beside-stream-ends-unknown.md)
- [An idle stream that the server kept refusing never ended](refused-idle-stream.md)
- [The documented epoch check let an old primary end the new one's stream](refused-open-ends-stream.md)
- [A stream outlived its successor after its key was renamed and dropped](renamed-and-dropped-key-keeps-stream.md)
- [Refusals at `max_reorder_bytes` broke a healthy stream](reorder-limit-breaks-stream.md)
- [Refusals at `max_reorder_bytes` emptied the retry budget](reorder-refusals-empty-retry-budget.md)
- [Slow worker-pool calls timed out lightly loaded streams](slow-calls-time-out-streams.md)
- [Smaller calls keep a stream out of the client's queue](small-calls-starve-stream.md)
- [A stream on a retrying session ended late](stream-on-retrying-session.md)
- [On a retrying session, a failed `open_stream` exceeded its timeout](stream-opening-exceeds-timeout.md)
- [A writer resent without backoff after the server's `queue_full`](stream-resends-without-backoff.md)
- [A lone stream was 13 times slower with a small queue limit](stream-sleeps-after-queue-full.md)
- [Streams of large messages got small calls to their server refused](streams-refuse-small-calls.md)
- [Streams timed out behind the windows of other streams](streams-time-out-behind-other-streams.md)
- [A stuck thread kept abandoned streams open](stuck-thread-keeps-streams.md)
- [Queued calls starved a worker-pool stream](worker-stream-starved-by-calls.md)
- [With more worker-pool streams than workers, healthy streams timed out](worker-streams-starve.md)
- [`idle_timeout` ended a live stream while all workers were busy](busy-workers-expire-live-stream.md)
- [A stream on an idempotent session reported applied messages as not executed](idempotent-session-stream-false-not-executed.md)
- [`try_write` crashed during the destruction of its `Client`](stream-write-during-client-destruction-crashes.md)

## Messages, callbacks and the API

- [GCC 12 accepts a class that holds an array of pointers](class-with-pointer-array.md)
- [Decoded views outlived their bytes](decoded-views.md)
- [A timed call appeared to have a resolution callback](empty-resolution-callback.md)
- [`register_method` refused some function pointers in a `std::function`](function-pointer-handler-refused.md)
- [Some typed messages sent their padding](message-padding.md)
- [A call to a missing method ran another one](method-id-collision.md)
- [A retrying session's allocation refusals stopped its thread](retry-allocation-refusal-livelock.md)
- [A refused blocking call of a retrying session never ran the event loop](retrying-blocking-call-never-polls.md)
- [A mutable handler in a std::function had one state per thread](std-function-handler-state.md)
- [A submission threw `std::bad_alloc`](submission-throws-bad-alloc.md)
- [A chain of tasks overflowed the stack](task-chain-stack.md)
- [A throwing callback delayed the close of a retrying session](throwing-callback-delays-close.md)
- [A throwing callback suppressed a resolution at shutdown](throwing-callback-loses-resolution.md)
- [A typed blocking call that could not allocate its request never ran the endpoint](typed-blocking-call-never-polls.md)
- [A typed call never finished if decoding its response threw](typed-callback-lost.md)
- [`TypedResult<T>` did not compile before `Codec<T>` was declared](typed-result-needs-codec.md)
- [Cancelling a retried call and then destroying a busy `Client` crashed](cancel-then-destroy-client-crashes.md)
- [A forked child hung when it destroyed an inherited store](forked-child-hangs-on-store.md)
- [An interceptor that moved its call and assigned it back crashed the server](interceptor-move-back-crashes-server.md)
- [`Replica::drain` spun after `stop`](stop-during-drain-spins.md)

## The host process

- [A forked child aborted or hung in `exit`](exit-in-forked-child.md)
- [`exit` in a handler aborted a process with a static `Server` or `Endpoint`](exit-in-handler.md)
- [`exit` in a handler waited for the thread of a destroyed `Client`](exit-joins-orphaned-thread.md)
- [A process that exited while a client connected crashed in OpenSSL](exit-openssl-cleanup.md)
- [A foreign event loop missed tasks and cancellations](foreign-loop-misses-tasks.md)
- [`fork` deadlocked if two modules linked the library](fork-deadlocks-with-two-modules.md)
- [A child that was forked in a handler ran its parent's other handlers](fork-in-handler.md)
- [Four effects on the process that loads the library](host-process.md)
- [Idle workers used up a server's address space](idle-workers-map-arenas.md)
- [A descriptor limit was blamed on the backend](nested-call-descriptor-limit.md)

## Tool, bindings and statistics

- [Six C functions let the caller discard their error](c-nodiscard.md)
- [The default log lost messages that the release wrote](default-log-loses-messages.md)
- [The statistics of a stopped server lacked its last answers](final-statistics.md)
- [Python misreported two kinds of value out of range](python-argument-ranges.md)
- [Python: calls ran after `close` while another thread changed the keys](python-close-during-rotation.md)
- [Python: an inherited event loop uses a whole core in the child](python-forked-loop-spins.md)
- [Python: Ctrl-C during a submission did not cancel the call](python-interrupt-skips-cancel.md)
- [A stale address moved one service's metrics to another's label](stale-address-relabels-metrics.md)
- [`crpc stats` is refused at the server's memory limit](stats-at-memory-limit.md)
- [`crpc stats` printed invalid Prometheus text](stats-escaped-twice.md)
- [`crpc call` sent an empty request when standard input was closed](tool-closed-input.md)
- [`crpc` misread empty values and leading zeros](tool-empty-values.md)
- [`crpc` took an option as the value of another](tool-option-as-value.md)
- [`crpc` split a value that starts with `--` and ends with `=`](tool-splits-value.md)
- [`crpc` aborted, or hid its exit code, when it could not write](tool-unwritable-output.md)
- [A full socket inbox dropped datagrams without a counter](uncounted-inbox-drops.md)
- [Partly open: queued calls outside the queue limits and metrics](uncounted-queued-calls.md)
- [`crpc_session_call` truncated a method id to 16 bits](c-call-truncates-method-id.md)
- [A client thread wrote to the descriptor of a destroyed completion queue](completion-queue-write-after-destroy.md)
- [Go: `Client.Close` waited for the opening of a sharded session](go-close-waits-for-open.md)
- [Go: a closed client kept its ring and a descriptor](go-closed-clients-keep-memory.md)
- [Go: closed sessions exhausted their client](go-closed-sessions-exhaust-client.md)
- [Go: a shard key or metadata value in a struct crashed the process](go-key-in-struct-panics.md)
- [Go: each opening of a sharded session held a thread](go-open-holds-a-thread.md)
- [Python: with an interceptor, Ctrl-C during the submission did not cancel the call](python-interceptor-interrupt-leaves-call.md)
- [Opening a sharded session never reached a live seed behind seeds that were down](python-open-never-reaches-later-seeds.md)

## Ledger and load generator

- [Truncating the execution log killed the ledger](execution-log-truncation.md)
- [Ledger: a distant replica of the first release did not stop a replacement](ledger-distant-old-replica.md)
- [A file size limit killed `crpc-ledger`](ledger-file-size-limit.md)
- [With standard output full, `crpc-ledger` ignored signals](ledger-full-output.md)
- [Ledger, open: `initialize` exits before the backup serves](ledger-initialize-exits-early.md)
- [Ledger: a backup that was cut off answered from a replaced ledger](ledger-isolated-backup.md)
- [Ledger: a replica of the first release that misses the start never stops a replacement](ledger-late-old-replica.md)
- [Ledger, open: a replacement without its flag serves until the first poll](ledger-late-poll.md)
- [Ledger: a backup that ran once with a service name disabled its primary](ledger-learned-service-name.md)
- [Ledger: a lease outlasted the primary's change to a copied ledger](ledger-lease-outlasts-ledger.md)
- [Ledger: a named replica of the first release did not stop a replacement](ledger-old-named-peer.md)
- [Ledger: a replica disabled a single server of another service](ledger-other-service-disabled.md)
- [Ledger, partly open: an overloaded primary made its backup refuse lookups](ledger-overload-ends-lease.md)
- [Ledger: a replacement without its flag confirmed debits on a new ledger](ledger-replacement-without-flag.md)
- [Ledger: a replacement that also lacked its service name confirmed debits](ledger-replacement-without-service.md)
- [Ledger: a backup answered stale balances while its primary was silent](ledger-stale-backup-lookups.md)
- [Ledger, partly open: calls that were held during the start ran after their deadline](ledger-start-delay.md)
- [Ledger: one late poll disabled a single server for good](ledger-stray-poll.md)
- [The load generator reported timeouts one round of its endpoints late](load-generator-late-timeouts.md)
- [The repeated HELLOs of one call stop a ledger](repeated-hello-stops-ledger.md)

## Payments example

- [The audit log lacked a transfer that a new primary had committed](audit-log-lacks-resolved-call.md)
- [Payments: a failed `promote` blocked every later change of the standby](payments-abandoned-promotion.md)
- [Payments: `--accept-journals` accepted a journal that the other shards refute](payments-accepted-journal-not-compared.md)
- [Payments: the flags for a lost transfer also accepted a short shard list](payments-accepted-loss-allows-short-list.md)
- [Payments: an upgrade in another directory served an empty ledger](payments-all-journal-paths-wrong.md)
- [Payments: after an upgrade, a standby on a backup demoted the real primary](payments-backup-demotes-primary.md)
- [Payments: a standby restored from a backup took over](payments-backup-promotes-standby.md)
- [Payments: a standby's catch-up blocked its primary's workers and exit](payments-catch-up-blocks-primary.md)
- [Payments: a repeated copy of misrouted entries hid an old journal](payments-copy-hides-old-journal.md)
- [Payments: a damaged last journal line was dropped silently](payments-corrupt-last-line.md)
- [Payments: the gateway started on a damaged receipt file](payments-damaged-receipt-is-accepted.md)
- [The payments gateway ignores a damaged shard-count file](payments-damaged-shard-count-is-ignored.md)
- [Payments: a delayed heartbeat let a former primary answer stale reads](payments-delayed-heartbeat-verifies-restored-standby.md)
- [Payments: a gateway wrote its receipts to a deleted file](payments-deleted-receipt-file.md)
- [Payments: a standby that missed confirmed transfers was promoted](payments-detached-standby.md)
- [Payments: an earlier `--force-primary` exempted a process from every later comparison](payments-earlier-force-accepts-loss.md)
- [An upgraded payments shard without transfers blocks the gateway's total](payments-empty-shard-blocks-gateway-total.md)
- [Payments: a standby revoked a promotion whose write had failed](payments-failed-promotion-revoked.md)
- [Payments: a failed write of a promotion was reported as a refusal](payments-failed-promotion-write.md)
- [Payments: the failover simulation could deny a standby its start delay](payments-failover-test-denies-start-delay.md)
- [Payments: a file size limit ended a shard without a message](payments-file-size-limit.md)
- [Payments: a forced start on an old standby's journal was no promotion](payments-forced-old-standby.md)
- [Payments: a forced shard answered reads before the gateway's call](payments-forced-shard-early-read.md)
- [Payments: a forced shard exempted its peers from the comparison](payments-forced-shard-exempts-peers.md)
- [Payments: a deposed primary answered a read through another primary's standby](payments-foreign-standby-read.md)
- [Payments: a standby took the journal of any old primary](payments-foreign-stream.md)
- [Payments: the frontend's key could finish a promotion](payments-frontend-finishes-promotion.md)
- [Payments: one failed write ended the log](payments-full-disk-disables-log.md)
- [Payments: a restarted gateway forgot a pending promotion](payments-gateway-forgets-promotion.md)
- [Payments: the gateway routes debits by a shard count that shard 0 has rejected](payments-gateway-ignores-rejected-shard-count.md)
- [Payments: the gateway refuses `GetTotal` until shard 0 is upgraded](payments-gateway-total-waits-for-shard-zero.md)
- [Payments: a gateway without its receipts accepted any journal](payments-gateway-without-receipts.md)
- [Payments: a journal without one of its inner lines opened silently](payments-journal-chain.md)
- [Payments: a journal of the right length lacked a confirmed entry](payments-journal-length.md)
- [Payments: the gateway accepted a journal that it had not compared](payments-journal-replaced-after-comparison.md)
- [Payments: a transfer with nearly 1,024 bytes of metadata never completed](payments-large-metadata.md)
- [Payments: an answer that arrived after `promote` confirmed a lost debit](payments-late-answer.md)
- [Payments: the gateway dropped a `traceparent` that followed large metadata](payments-late-traceparent.md)
- [Payments: a long forced journal blocked the upgrade](payments-long-forced-journal.md)
- [Payments: the summary of a very long forced journal timed out for ever](payments-long-summary-times-out.md)
- [Payments: a standby with a longer journal unblocked a primary on an old backup](payments-longer-standby.md)
- [Payments: a journal that was found to differ answered reads](payments-mismatched-journal-answers-reads.md)
- [Payments: a misrouted debit blocked the upgrade, and a misrouted decline was decided again](payments-misrouted-debit-blocks-upgrade.md)
- [Payments: one misrouted entry stopped every shard after the upgrade](payments-misrouted-entry-blocks-upgrade.md)
- [Payments: an accepted misrouted debit was repeated](payments-misrouted-pending-debit.md)
- [Payments: the first release's `promote` skipped the receipt check](payments-old-promote-command.md)
- [Payments: the gateway forwards the decline of a stale shard of the first release](payments-old-shard-decline.md)
- [Payments: `promote` accepted a stale standby of the first release](payments-old-standby-promoted.md)
- [Payments: an upgrade recorded a shard list that omitted a shard](payments-omitted-shard.md)
- [Payments, partly open: the only copy of a journal is replaced while the gateway restarts](payments-only-copy.md)
- [Payments: the flags for a lost transfer did not accept one between a shard's own accounts](payments-override-refuses-own-transfer.md)
- [Payments, partly open: a standby on a backup of its own earlier promotion served while it was cut off](payments-own-older-promotion.md)
- [Payments: a misrouted pending debit hid another shard's lost credit](payments-pending-debit-hides-lost-credit.md)
- [Payments: a dead shard blocked the credits of healthy ones](payments-pending-limit.md)
- [Payments: an old primary ignored the higher epoch that its successor sent it](payments-polled-old-primary.md)
- [Payments: `promote` with another deployment's gateway blocks the standby (open)](payments-promote-with-wrong-gateway.md)
- [Payments: a promoted process restarted as a standby after a DNS change](payments-promoted-restart-after-dns-change.md)
- [Payments: a promotion was revoked later than documented](payments-promotion-timeout.md)
- [Payments: an old journal answered reads before the comparison](payments-read-before-comparison.md)
- [Payments: a shard on an old journal answered reads until the gateway's next call](payments-read-before-gateway.md)
- [Payments: a read ends the start delay for gateways](payments-read-ends-gateway-delay.md)
- [Payments: a standby that was added again never revoked a promotion](payments-readded-standby.md)
- [Payments: a promotion with a receipt of an earlier epoch blocked no drop](payments-receipt-before-epoch.md)
- [Payments: a second failure of the receipt file was not logged](payments-receipt-failure-not-logged.md)
- [Payments: the deleted receipt of a silent shard was not restored](payments-receipt-of-silent-shard.md)
- [Payments: a primary and its standby redirected to each other](payments-redirect-loop.md)
- [The payments gateway takes any refusal of shard 0 as acceptance of its shard count](payments-refusal-counts-as-accepted-shard-count.md)
- [Payments: a killed and repeated `promote` blocks the drop of the next standby](payments-repeated-promote-blocks-drop.md)
- [Payments: a repeated `promote` made an old journal readable](payments-repeated-promote-verifies-old-journal.md)
- [Payments: a restarted gateway vouched for an outdated process](payments-restarted-gateway.md)
- [Payments: the README did not say how to continue on a backup from before the upgrade](payments-restored-old-backup-undocumented.md)
- [Payments: a restored shard lost the entries that were copied to it](payments-restored-owner-loses-imports.md)
- [Payments: a restored primary confirmed transfers before its standby called](payments-restored-primary.md)
- [Payments: a retried call had an old receipt, so a debit on an old journal was confirmed](payments-retried-call-has-old-receipt.md)
- [Payments: after a refused upgrade, the first release counted a copied entry twice](payments-rollback-counts-import-twice.md)
- [Payments, open: a second gateway vouches for an outdated process](payments-second-gateway.md)
- [The payments gateway keeps a rejection of its shard count after the shard is corrected](payments-shard-count-rejection-never-expires.md)
- [Payments: a wrong shard list or index debited a transfer twice](payments-shard-count.md)
- [Payments: a waiting `promote` used an outdated receipt](payments-stale-promotion-receipt.md)
- [Payments: a deposed primary answered with stale totals](payments-stale-read.md)
- [Payments: a closed or broken output stopped a shard](payments-standard-descriptors.md)
- [Payments: a reinstalled standby revived a primary that was deposed two promotions earlier](payments-standby-revives-old-primary.md)
- [Payments: the start delay missed a standby at a round trip of 100 ms](payments-start-delay-after-downtime.md)
- [Payments: the start delay ended before a reachable peer's call](payments-start-delay-misses-call.md)
- [Payments: a former primary with an uninitialized journal answers stale reads](payments-uninitialized-primary-verifies-any-standby.md)
- [Payments: a process that was never promoted deposed the primary](payments-unpromoted-peer.md)
- [Payments: money moved under a shard count that nothing had verified](payments-unverified-shard-count.md)
- [Payments: an upgraded primary damaged the journal of its old standby](payments-upgrade-order.md)
- [Payments: an upgrade recorded two shard counts, so a debit never got its credit](payments-upgrade-records-two-shard-counts.md)
- [Payments: an upgraded shard refused every call until shard 0 was upgraded](payments-upgraded-shard-refuses-reads.md)
- [Payments: with a wildcard address, a standby on a backup became a second primary](payments-wildcard-owner.md)
- [A transfer with an invalid amount ignored its idempotency key](invalid-amount-ignores-idempotency-key.md)
- [After an accepted loss, a credit of the payments example can lack its debit (a limit)](payments-recovery-creates-money.md)

## Tests and simulation

- [Network tests counted a parallel connection as a reconnection](handshake-count-in-network-tests.md)
- [The sandbox test depended on a fast start of its server](sandbox-test-start-race.md)
- [The simulator's checker expected a thread to see a clock jump in the past](simulated-clock-jump.md)
- [The simulator's checker overlooked a clock jump during a key's grace period](simulated-grace-period.md)
- [The simulator's checker ended a thread's stall too early](simulated-stall-end.md)
- [A chaos run that missed its recovery was never checked for safety](unchecked-chaos-record.md)
- [Fault tests excused more than the documents do](weakened-fault-checks.md)

## Other

- [Slow callbacks end answered calls as `unknown`](answers-expire-in-the-socket.md)
- [A call on an inspection connection ended unknown after a complete drain](call-on-inspection-connection.md)
- [A request that the network delays starts after its deadline](delayed-request-starts-late.md)
- [Open: a late connection's limit ends too early](limits-of-late-connections.md)
- [A call after a key change can fail on the old connection](new-call-uses-old-connection.md)
- [Reclaiming queue space counts the calls of a lost connection](reclaim-evicts-returned-calls.md)
- [A client named an abandoned connection after it had reconnected](stale-abandoned-connection.md)
- [A few timeouts brought back the failure cost of an earlier outage](stale-failure-sample.md)
- [`Server::stop` dropped calls on their way to the worker pool](stop-drops-worker-calls.md)
- [The timing of an untransmitted call was twice its latency](untransmitted-call-timed-twice.md)
