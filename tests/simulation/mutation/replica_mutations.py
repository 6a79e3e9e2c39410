"""The seeded bugs of a replica's service: completion records, fences, expiry and queries."""

from mutations import Mutation

ACKNOWLEDGEMENT = "socket_.get_acknowledged_sequence()"


def expect_violation(name: str, message: str, original: str, replacement: str) -> Mutation:
    """`message` is a part of the history checker's report."""
    return Mutation(name, f".*(?:{message}).*", original, replacement, is_replication=True)


def expect_test_failure(name: str, test_name: str, original: str, replacement: str) -> Mutation:
    return Mutation(name, test_name, original, replacement, program="replica_test")


REPLICA_MUTATIONS = [
    # Resolutions.
    expect_violation("deposed-primary-refuses", "was applied",
                     "batch.outcome == BatchOutcome::kUndecided && call.kind == CallKind::kCommand", "false"),
    expect_test_failure("no-fence", "AResolutionFencesALateRequest", "connection->is_fenced = true;", ""),
    expect_test_failure("resolution-frees-records", "TheNextPrimaryGivesEachCallItsOwnOutcome",
                        "connection->records.append_findings(requests, kMaxFindingBytes, findings);",
                        "connection->records.append_findings(requests, kMaxFindingBytes, findings);"
                        "connection->records.acknowledge_calls(UINT64_MAX);"),
    expect_test_failure("absent-is-not-executed", "AReleasedConnectionIsUnknownAndRunsNothing",
                        "findings.append_value(Finding::kUnknown);",
                        "findings.append_value(Finding::kNotApplied);"),
    expect_test_failure("command-without-opening", "AReleasedConnectionIsUnknownAndRunsNothing",
                        "handle == kNoConnection", "!has_connection(handle)"),
    expect_test_failure("resolution-without-proof", "WithoutTheSecretNothingIsRevealedFencedOrReleased",
                        "connection->digest == digest", "true"),
    expect_test_failure("ordinary-not-executed", "TheNextPrimaryGivesEachCallItsOwnOutcome",
                        "method == methods.end()", "method == methods.end() && is_recorded"),
    expect_test_failure("second-opening", "OfTwoConcurrentOpeningsOneSucceeds",
                        "bindings_.try_emplace(current_call_->connection_id, binding).second",
                        "(bindings_[current_call_->connection_id] = binding, true)"),
    expect_test_failure("connection-of-earlier-period", "AConnectionOfAnEarlierPrimaryCarriesNoCommand",
                        "binding.handle != kNoConnection && binding.period != context_.serving.get_period()",
                        "false"),
    # Completion records.
    expect_violation("received-is-acknowledged", "has no true outcome", ACKNOWLEDGEMENT, "sequence"),
    expect_test_failure("pending-is-acknowledged", "TheRecordOfAPendingCallOutlivesTheWatermark",
                        ACKNOWLEDGEMENT, "sequence"),
    expect_test_failure("expiry-by-clock", "AnOutageOrAClockJumpExpiresNothing",
                        "std::min(now - std::exchange(last_time_, now), max_step_)",
                        "now - std::exchange(last_time_, now)"),
    expect_test_failure("snapshot-without-records", "ASnapshotCarriesRecordsAndFences",
                        "std::string(as_text(get_runs()))", "std::string()"),
    expect_test_failure("snapshot-without-fences", "ASnapshotRestoresEverythingInAnyChunks",
                        "static_cast<std::uint8_t>(connection.is_fenced)", "std::uint8_t{0}"),
    # Apply and queries.
    expect_test_failure("query-without-barrier", "APrimaryThatWasCutOffAnswersNoStaleQuery",
                        "group.barrier > consensus_.get_confirmed_barrier()", "false"),
    expect_test_failure("bad-alloc-is-a-result", "AReplicaOutOfMemoryStopsAndTheCallGetsItsResult",
                        "state_machine_.apply_command(operation_);",
                        "try { state_machine_.apply_command(operation_); }"
                        'catch (...) { throw Error("failed"); }'),
    expect_test_failure("query-time-before-commit", "ATimeIsNotRevealedBeforeItsEntryIsCommitted",
                        "consensus_.get_status().commit_index < group.time_index", "false"),
    expect_test_failure("unregistered-is-applied",
                        "AReleaseThatLacksACalledCommandStopsAtTheFirstReplica/Session",
                        "check_registration(reader.method);", ""),
    expect_test_failure("message-size-is-charged", "TheWordingOfAnErrorDecidesNoRejection",
                        "message_surcharge_ += totals.surcharge;", ""),
    expect_test_failure("decreasing-time", "TheTimeIsThePrimarysAndNeverDecreases",
                        "time_ = std::max(time_, LogTime(Duration(header.time_ns)));",
                        "time_ = LogTime(Duration(header.time_ns));"),
    expect_test_failure("any-caller-is-a-replica", "OnlyReplicasAndOperatorsMayCallTheirMethods",
                        "identity == replica_identity_", "true"),
    expect_test_failure("busy-primary-is-deposed", "ALongQueryIsAnsweredWithoutATakeover",
                        "consensus_.excuse_silence(peer, epoch);", "consensus_.excuse_silence(peer, 0);"),
    expect_test_failure("entries-are-transfers", "AShardKeepsItsRateWhenThePathToItsBackupsGetsSlower",
                        "message.size() <= kMaxFragmentedBytes", "message.size() <= kFragmentBytes"),
    expect_test_failure("blocked-thread-gets-entries", "TheLogThreadSendsWhileAllServerThreadsAreBlocked",
                        "is_blocked(threads_[thread_index], now)", "false"),
    expect_test_failure("backups-share-server-threads", "OneBlockedServerThreadDelaysNoCommit",
                        "other < peer", "false"),
    expect_test_failure("small-commands-are-offloaded", "EntriesOfSmallCommandsStayOnTheLogThread",
                        "call_count * kLargeCommandBytes", "std::size_t{0}"),
    expect_test_failure("log-obeys-slot-limit", "TheSlotLimitForClientsDoesNotSlowTheLogOnTheMainPorts",
                        "crpc::detail::kMaxSlotCount", "core->peer->max_slots"),
    expect_test_failure("admission-ignores-sending", "CallsThatTheLogCannotSendInTimeAreRefused/Link1",
                        "record_bytes_ <= kMaxUncountedBytes", "true"),
    expect_test_failure("log-port-without-token", "ALogPortRequiresAReplicasKeyAndItsToken",
                        "log_thread_.get_log_port().token",
                        "FieldReader(call.request()).read_value<FragmentHeader>().token"),
]
